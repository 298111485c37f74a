package io.keyflow.worker.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.Job;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.lang.ref.WeakReference;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A handoff frees what its previous epoch held. */
class DataflowHandoffTest {
  @Test
  void keepsNoReferenceToEarlierHandoffs() {
    try (var cluster = new TestCluster(1, 1).startJob(new CountingJob(), 1, Map.of())) {
      cluster.waitUntilCaughtUp();
      var first = new WeakReference<>(runHandoff(cluster));

      for (int count = 0; count < 3; count++) {
        runHandoff(cluster);
      }
      cluster.advanceMillis(60_000);
      System.gc();

      assertThat(first.get()).isNull();
    }
  }

  @Test
  void releasesTheOutputOfDecodesThatAreRunningAtTheBarrier() {
    Job job =
        builder -> CountingJob.readEvents(builder).writeJson("output", Event.class, Event::key);
    try (var cluster = new TestCluster(1, 1).startJob(job, 1, Map.of())) {
      TestWorker worker = cluster.workers.getFirst();
      cluster.waitUntilCaughtUp();
      var handoff = new TestHandoff(cluster, worker);
      CountingJob.appendEvents(cluster, 20_000);
      cluster.advanceMillis(30);

      handoff.switchOwnership();
      cluster.advanceMillis(30_000);
      handoff.completeHandoff();

      assertThat(cluster.saved.getOutput(0)).hasSize(20_000);
      assertThat(worker.dataflow.sampleStatistics().getBufferedBytes()).isZero();
    }
  }

  private static TestHandoff runHandoff(TestCluster cluster) {
    var handoff = new TestHandoff(cluster, cluster.workers.getFirst());
    handoff.switchOwnership();
    handoff.completeHandoff();
    return handoff;
  }
}
