/**
 * Assembles production nodes into a simulated cluster. The entry point is {@link SimulatedCluster}.
 */
@NullMarked
package io.keyflow.tests.simulation.cluster;

import org.jspecify.annotations.NullMarked;
