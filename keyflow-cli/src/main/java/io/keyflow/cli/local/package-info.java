/**
 * A cluster of processes on one machine, Kafka included. The entry point is {@link
 * io.keyflow.cli.local.LocalCluster}.
 */
@NullMarked
package io.keyflow.cli.local;

import org.jspecify.annotations.NullMarked;
