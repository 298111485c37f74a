package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.checkpoint.OwnerRecords;
import io.keyflow.checkpoint.SegmentDirectory;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.memory.MemoryLimits;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Loads of cold keys are limited by the size that the keys have in memory (K11, L9). */
class DataflowColdKeyTest {
  private static final int VALUE_BYTES = 1 << 20;
  private static final int KEY_COUNT = 100;
  private static final ValueStateDescriptor<byte[]> BITMAP =
      new ValueStateDescriptor<>("bitmap", Codecs.of(byte[].class));

  @AutoClose
  private final TestCluster cluster =
      new TestCluster(1, 1).startJob(this::defineJob, 1, Map.of("worker.state-memory", "8MiB"));

  private final TestWorker worker = cluster.workers.getFirst();
  private final long timerMillis = cluster.events.getWallMillis() + 60_000;
  private long callCount;
  private long maxLoadedAheadCount;

  @Test
  void loadsFewLargeKeysAheadOfTheirEventsHoweverWellTheyCompress() throws IOException {
    storeColdKeys();
    callCount = 0;

    TestCluster.KEYS.subList(0, KEY_COUNT).forEach(this::appendEvent);
    cluster.waitUntil(() -> callCount == KEY_COUNT);

    assertThat(countLoadedKeys()).isGreaterThan(KEY_COUNT / 2);
    assertThat(maxLoadedAheadCount).isLessThan(KEY_COUNT / 5);
  }

  @Test
  @ExpectedFailure(bug = "202", message = "the keys that timers have loaded")
  void loadsNoKeysForTimersBeyondTheCapacityWhileTheStoreIsDown() throws IOException {
    storeColdKeys();
    worker.memory.limits = new MemoryLimits(Long.MAX_VALUE, 20L * VALUE_BYTES, "the cgroup");
    worker.store.getOutage().activate();

    while (cluster.events.getWallMillis() < timerMillis + 10_000) {
      worker.dataflow.sampleStatistics();
      cluster.advanceMillis(200);
    }

    assertThat(countLoadedKeys()).as("the keys that timers have loaded").isLessThanOrEqualTo(20);
  }

  private void storeColdKeys() throws IOException {
    worker.store.writeObject(OwnerRecords.PREFIX + "cluster.1", new byte[0]);
    worker.dataflow.setSegmentDirectory(new SegmentDirectory("cluster", 1));
    for (String key : TestCluster.KEYS.subList(0, KEY_COUNT)) {
      appendEvent(key);
      cluster.advanceMillis(200);
      worker.dataflow.sampleStatistics();
    }
    cluster.takeCheckpoint();
    assertThat(callCount).isEqualTo(KEY_COUNT);
  }

  private void defineJob(JobBuilder job) {
    readEvents(job)
        .keyBy(Event.class, Event::key)
        .process(
            "bitmaps",
            new KeyedFunction<Event, Void>() {
              @Override
              public void processEvent(Event event, KeyedContext<Void> context) {
                context.get(BITMAP).set(new byte[VALUE_BYTES]);
                context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + 1);
                context.registerTimer(TimeDomain.PROCESSING_TIME, timerMillis);
                maxLoadedAheadCount =
                    Math.max(maxLoadedAheadCount, countLoadedKeys() - ++callCount);
              }

              @Override
              public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Void> context) {
                context.get(COUNT).set(0L);
              }
            })
        .withState(COUNT, BITMAP)
        .withView("counts", COUNT);
  }

  private void appendEvent(String key) {
    cluster.source.appendRecord(0, -1, new Event(key, "", 0).toJson().getBytes(UTF_8));
  }

  private long countLoadedKeys() {
    return worker.dataflow.sampleStatistics().getColdState().getLoadedKeyCount();
  }
}
