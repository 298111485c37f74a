package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.checkpoint.OwnerRecords;
import io.keyflow.checkpoint.SegmentDirectory;
import io.keyflow.worker.dataflow.CountingJob.Event;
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
  private long callCount;
  private long maxLoadedAheadCount;

  @Test
  void loadsFewLargeKeysAheadOfTheirEventsHoweverWellTheyCompress() throws IOException {
    worker.store.writeObject(OwnerRecords.PREFIX + "cluster.1", new byte[0]);
    worker.dataflow.setSegmentDirectory(new SegmentDirectory("cluster", 1));
    for (String key : TestCluster.KEYS.subList(0, KEY_COUNT)) {
      appendEvent(key);
      cluster.advanceMillis(200);
      worker.dataflow.sampleStatistics();
    }
    cluster.takeCheckpoint();
    assertThat(callCount).isEqualTo(KEY_COUNT);
    callCount = 0;

    TestCluster.KEYS.subList(0, KEY_COUNT).forEach(this::appendEvent);
    cluster.waitUntil(() -> callCount == KEY_COUNT);

    assertThat(countLoadedKeys()).isGreaterThan(KEY_COUNT / 2);
    assertThat(maxLoadedAheadCount).isLessThan(KEY_COUNT / 5);
  }

  private void defineJob(JobBuilder job) {
    readEvents(job)
        .keyBy(Event.class, Event::key)
        .process(
            "bitmaps",
            (_, context) -> {
              context.get(BITMAP).set(new byte[VALUE_BYTES]);
              context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + 1);
              maxLoadedAheadCount = Math.max(maxLoadedAheadCount, countLoadedKeys() - ++callCount);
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
