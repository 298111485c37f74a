/** Starts, observes and removes the cluster under test. The entry point is {@link TestCluster}. */
@NullMarked
package io.keyflow.bench.cluster;

import org.jspecify.annotations.NullMarked;
