package io.keyflow.worker.task.source;

import static io.keyflow.worker.task.source.DecodeDemand.MIN_BACKLOG_RECORD_COUNT;
import static io.keyflow.worker.task.source.DecodeDemand.PARALLEL_PERIOD_NANOS;
import static io.keyflow.worker.task.source.DecodeDemand.PROBE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.runtime.Clock;
import org.junit.jupiter.api.Test;

class DecodeDemandTest implements Clock {
  private long elapsedNanos;
  private long cpuNanos;
  private final DecodeDemand demand = new DecodeDemand(this);

  @Test
  void keepsMoreThreadsOnlyIfTheTasksOwnThreadIsTheBottleneck() {
    assertThat(pollBacklog(PARALLEL_PERIOD_NANOS - 1, 0)).isTrue();
    assertThat(pollBacklog(1, 0)).isFalse();
    assertThat(pollBacklog(PROBE_NANOS, PROBE_NANOS / 3)).isFalse();
    assertThat(pollBacklog(PROBE_NANOS, PROBE_NANOS)).isTrue();
    assertThat(pollBacklog(PARALLEL_PERIOD_NANOS, 0)).isFalse();
  }

  @Test
  void newBacklogGetsMoreThreadsWithoutAProbe() {
    assertThat(pollBacklog(PARALLEL_PERIOD_NANOS, 0)).isFalse();
    assertThat(demand.needsMoreThreads(MIN_BACKLOG_RECORD_COUNT - 1)).isFalse();

    assertThat(pollBacklog(1, 0)).isTrue();
  }

  @Override
  public long getElapsedNanos() {
    return elapsedNanos;
  }

  @Override
  public long getWallMillis() {
    return 0;
  }

  @Override
  public long getThreadCpuNanos() {
    return cpuNanos;
  }

  private boolean pollBacklog(long durationNanos, long usedCpuNanos) {
    elapsedNanos += durationNanos;
    cpuNanos += usedCpuNanos;
    return demand.needsMoreThreads(MIN_BACKLOG_RECORD_COUNT);
  }
}
