package io.keyflow.worker.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.control.HotKey;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DataflowHotKeyTest {
  @Test
  void findsAHotKeyAtTwoEventsASecondAndForgetsIt() {
    try (var cluster = startJob()) {
      List<HotKey> hotKeys = List.of();
      for (int second = 0; second < 10; second++) {
        appendEvents(cluster, TestCluster.KEYS.getFirst(), 2);
        appendEvents(cluster, TestCluster.KEYS.get(1 + second), 1);
        hotKeys = sampleAfterASecond(cluster);
      }

      assertThat(hotKeys).extracting(HotKey::getKey).containsExactly(TestCluster.KEYS.getFirst());
      assertThat(hotKeys.getFirst().getRecordsPerSecond()).isBetween(1.5f, 2.1f);
      assertThat(hotKeys.getFirst().getTruncated()).isFalse();

      for (int second = 0; second < 15; second++) {
        hotKeys = sampleAfterASecond(cluster);
      }
      assertThat(hotKeys).isEmpty();
    }
  }

  @Test
  void marksLongKeysCutsThemBetweenCharactersAndKeepsThemApart() {
    try (var cluster = startJob()) {
      String prefix = "a" + "\u00e9".repeat(200);
      appendEvents(cluster, prefix + "{" + TestCluster.KEYS.get(0) + "}", 30);
      appendEvents(cluster, prefix + "{" + TestCluster.KEYS.get(1) + "}", 10);

      List<HotKey> hotKeys = sampleAfterASecond(cluster);

      assertThat(hotKeys)
          .extracting(key -> Math.round(100 * key.getRecordFraction()))
          .containsExactly(75, 25);
      assertThat(hotKeys)
          .allMatch(key -> key.getTruncated() && key.getKey().equals(prefix.substring(0, 128)));
    }
  }

  @Test
  void findsNoHotKeyUnderAnEvenRandomLoad() {
    try (var cluster = startJob()) {
      var random = new SplittableRandom(1);
      for (int second = 0; second < 10; second++) {
        for (int index = 0; index < 150; index++) {
          appendEvents(cluster, random.nextInt(70) + "{" + TestCluster.KEYS.getFirst() + "}", 1);
        }

        assertThat(sampleAfterASecond(cluster)).isEmpty();
      }
    }
  }

  private static TestCluster startJob() {
    return new TestCluster(1, 1).startJob(CountingJob::defineOneStage, 1, Map.of());
  }

  private static void appendEvents(TestCluster cluster, String key, int eventCount) {
    for (int index = 0; index < eventCount; index++) {
      cluster.source.appendRecord(0, new Event(key, "", 0).toJson());
    }
  }

  private static List<HotKey> sampleAfterASecond(TestCluster cluster) {
    cluster.advanceMillis(1000);
    return cluster.workers.getFirst().dataflow.sampleStatistics().getHotKeysList();
  }
}
