/** The job's own counters and gauges, which each worker exports in {@code /metrics}. */
@NullMarked
package io.keyflow.api.metrics;

import org.jspecify.annotations.NullMarked;
