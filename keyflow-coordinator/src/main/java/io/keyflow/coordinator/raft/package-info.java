/**
 * The replicated log on Apache Ratis. The entry point is {@link
 * io.keyflow.coordinator.raft.RatisLog}; no other package imports Ratis.
 */
@NullMarked
package io.keyflow.coordinator.raft;

import org.jspecify.annotations.NullMarked;
