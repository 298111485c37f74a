/**
 * Runs production coordinators, workers and client routers on one thread, with a virtual clock,
 * network, log and connectors. One seed determines a run. The entry points are {@link
 * RandomSimulation} and {@link SimulationMain}.
 */
@NullMarked
package io.keyflow.tests.simulation;

import org.jspecify.annotations.NullMarked;
