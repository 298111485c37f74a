/** The simulated job, its input and the oracle of its results. */
@NullMarked
package io.keyflow.tests.simulation.workload;

import org.jspecify.annotations.NullMarked;
