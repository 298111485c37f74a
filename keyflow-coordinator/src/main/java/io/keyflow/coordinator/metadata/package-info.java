/**
 * The replicated state: pure transitions from one immutable {@code ClusterMetadata} to the next.
 */
@NullMarked
package io.keyflow.coordinator.metadata;

import org.jspecify.annotations.NullMarked;
