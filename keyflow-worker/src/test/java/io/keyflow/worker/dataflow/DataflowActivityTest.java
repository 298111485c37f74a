package io.keyflow.worker.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.keyflow.api.AsyncOptions;
import io.keyflow.api.Job;
import io.keyflow.protocol.control.OperatorStatistics;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataflowActivityTest {
  /** Its task runs no code meanwhile, and has consumed its input. */
  @ParameterizedTest
  @CsvSource({"1, 1, false", "20, 20, true", "1, 20, true"})
  void countsAnAsyncStageAsBusyOnlyWhileEventsAwaitACall(
      int keyCount, int eventCount, boolean isBusy) {
    AsyncOptions options =
        AsyncOptions.DEFAULT
            .withCapacity(8)
            .withMaxCallsPerKey(1)
            .withTimeout(Duration.ofMinutes(1));
    Job job =
        builder ->
            builder
                .readJson(TestCluster.SOURCE_NAME, Event.class)
                .keyBy(Event.class, Event::key)
                .mapAsync("calls", _ -> new CompletableFuture<String>(), options);
    try (var cluster = new TestCluster(1, 1).startJob(job, 1, Map.of())) {
      for (int index = 0; index < eventCount; index++) {
        cluster.source.appendRecord(
            0, new Event(TestCluster.KEYS.get(index % keyCount), "", 0).toJson());
      }
      cluster.advanceMillis(5000);

      OperatorStatistics stage =
          cluster.workers.getFirst().dataflow.sampleStatistics().getOperatorsList().getLast();

      assertThat(stage.getId()).isEqualTo("stage:calls");
      assertThat(stage.getMaxBusyRatio()).isCloseTo(isBusy ? 1f : 0f, within(0.2f));
    }
  }
}
