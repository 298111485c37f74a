package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The order of a processing-time timer's output and its key's later events in a replay (T3). */
class DataflowTimerOrderTest {
  private static final String KEY = TestCluster.KEYS.getFirst();
  private static final long START = 1;
  private static final long CANCEL = 2;

  /** Forwards {@link #START} after 30 ms, and other events at once. */
  private record DelayedStart() implements KeyedFunction<Event, Event> {
    @Override
    public void processEvent(Event event, KeyedContext<Event> context) {
      if (event.time() == START) {
        context.registerTimer(TimeDomain.PROCESSING_TIME, context.getProcessingTime() + 30);
      } else {
        context.emit(event);
      }
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
      context.emit(new Event(context.getKey(), "", START));
    }
  }

  @Test
  @ExpectedFailure(bug = "recovery-reorders-timer-output", message = "last event after the replay")
  void repeatsTheOrderThatAQueryHasShown() {
    try (var cluster = new TestCluster(1, 1)) {
      cluster.startJob(DataflowTimerOrderTest::defineJob, 2, Map.of());
      cluster.waitUntilCaughtUp();
      cluster.takeCheckpoint();
      for (long action : new long[] {START, CANCEL}) {
        cluster.source.appendRecord(0, new Event(KEY, "", action).toJson());
        cluster.waitUntil(() -> cluster.readCount(1, KEY) == action);
      }

      cluster.startAttempt(cluster.workers.reversed());
      cluster.advanceMillis(2000);

      assertThat(cluster.readCount(1, KEY)).as("last event after the replay").isEqualTo(CANCEL);
    }
  }

  private static void defineJob(JobBuilder job) {
    readEvents(job)
        .keyBy(Event.class, Event::key)
        .process("delay", new DelayedStart())
        .keyBy(Event.class, Event::key)
        .<Event>process("last", (event, context) -> context.get(COUNT).set(event.time()))
        .withState(COUNT)
        .withView("last", COUNT);
  }
}
