package io.keyflow.worker.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.protocol.manifest.RegainTimes;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A fallback fires the processing-time timers that the lost checkpoint had fired (R2). */
class DataflowFallbackTimerTest {
  private static final String KEY = TestCluster.KEYS.getFirst();
  private static final long DELAY_MILLIS = 5000;

  private static final class RelativeTimerFunction implements KeyedFunction<Event, Event> {
    @Override
    public void processEvent(Event event, KeyedContext<Event> context) {
      context.registerTimer(TimeDomain.PROCESSING_TIME, context.getProcessingTime() + DELAY_MILLIS);
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
      context.emit(new Event(context.getKey(), "", timestamp));
    }
  }

  @Test
  @ExpectedFailure(bug = "fallback-relative-timer", message = "fired timers after the catch-up")
  void firesARelativeTimerOfALostCheckpointBeforeItReportsItsCatchUp() {
    try (var cluster = new TestCluster(1, 1)) {
      cluster.startJob(
          job ->
              CountingJob.countEvents(
                  "fired",
                  CountingJob.readEvents(job)
                      .keyBy(Event.class, Event::key)
                      .process("timers", new RelativeTimerFunction()),
                  Event::key),
          2,
          Map.of());
      cluster.advanceMillis(1000);
      cluster.takeCheckpoint();
      cluster.source.appendRecord(0, new Event(KEY, "", 0).toJson());
      cluster.advanceMillis(DELAY_MILLIS + 1000);
      assertThat(cluster.readCount(1, KEY)).isEqualTo(1);
      cluster.saved.setRegainOffset(1);
      cluster.saved.setRegainTimes(
          RegainTimes.newBuilder()
              .setEventTimeMillis(Long.MIN_VALUE)
              .setProcessingTimeMillis(cluster.events.getWallMillis())
              .build());

      cluster.startAttempt(cluster.workers);
      cluster.waitUntil(
          () ->
              cluster.workers.stream()
                  .allMatch(worker -> worker.caughtUpAttempt == cluster.attempt));

      assertThat(cluster.readCount(1, KEY)).as("fired timers after the catch-up").isEqualTo(1);
    }
  }
}
