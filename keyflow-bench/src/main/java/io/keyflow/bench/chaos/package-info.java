/**
 * Seeded schedules of faults against real processes under load. The entry point is {@link
 * ChaosRun}; {@link ChaosFault} lists the faults.
 */
@NullMarked
package io.keyflow.bench.chaos;

import org.jspecify.annotations.NullMarked;
