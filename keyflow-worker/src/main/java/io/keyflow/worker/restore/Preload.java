package io.keyflow.worker.restore;

import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.worker.cache.CacheReader;
import io.keyflow.worker.dataflow.JobStages;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/**
 * Loads the snapshot on a restarted worker's disk while the coordinators are still starting. It
 * never reads the store, and ignores every failure. A {@link LoadBatch} continues only those of its
 * key groups whose blocks are the first ones of the checkpoint that the leader then names (K12).
 *
 * <p>Thread ownership: the control thread.
 */
final class Preload {
  private final NodeEnvironment environment;
  private final Scheduler scheduler;
  private final JobStages job;
  private final CheckpointReader snapshot;
  private final CacheReader cache;
  private final List<StageLoad> stages;
  private final Runnable idleListener;
  private int runningBatchCount;
  private long readBytes;
  private boolean isDiscarded;

  Preload(
      NodeEnvironment environment,
      Scheduler scheduler,
      JobStages job,
      CheckpointReader snapshot,
      CacheReader cache,
      Runnable idleListener) {
    this.environment = environment;
    this.scheduler = scheduler;
    this.job = job;
    this.snapshot = snapshot;
    this.cache = cache;
    this.idleListener = idleListener;
    stages = StageLoad.createForStages(job);
  }

  void startLoading(BitSet keyGroups, int parallelism) {
    stages.forEach(stage -> stage.required.or(keyGroups));
    for (int index = 0; index < parallelism; index++) {
      startNextBatch();
    }
  }

  /** Starts no further batch. */
  void stopLoading() {
    stages.forEach(stage -> stage.required.clear());
  }

  long getReadBytes() {
    return readBytes;
  }

  boolean isIdle() {
    return runningBatchCount == 0;
  }

  /** Passes on what it has of {@code keyGroups}, if it was loaded for {@code batchJob}. */
  void transferKeyGroups(JobStages batchJob, int stageIndex, BitSet keyGroups, LoadBatch batch) {
    if (batchJob.equals(job)) {
      batch.continueKeyGroups(snapshot, stages.get(stageIndex).takeLoaded(keyGroups));
    }
  }

  void discardKeyGroups() {
    stopLoading();
    isDiscarded = true;
    stages.forEach(stage -> freeKeyGroups(stage.takeAll()));
  }

  private void startNextBatch() {
    for (int stageIndex = 0; stageIndex < stages.size(); stageIndex++) {
      StageLoad stage = stages.get(stageIndex);
      BitSet keyGroups = stage.startBatch(stage.required, LoadBatch.computeBatchSize(snapshot));
      if (!keyGroups.isEmpty()) {
        stage.required.andNot(keyGroups);
        startBatch(stageIndex, keyGroups);
        return;
      }
    }
  }

  private void startBatch(int stageIndex, BitSet keyGroups) {
    runningBatchCount++;
    var batch =
        new LoadBatch(
            snapshot,
            cache,
            job.getSchema(stageIndex),
            keyGroups,
            _ -> CompletableFuture.failedFuture(new CancellationException()));
    var _ =
        cache
            .superviseLoad(
                batch.loadKeyGroups(
                    environment.getBlockingExecutor(),
                    keyGroup -> job.createDetachedKeyGroup(stageIndex, keyGroup)),
                this::freeKeyGroups)
            .exceptionally(_ -> List.of())
            .thenAccept(
                results ->
                    scheduler.execute(() -> finishBatch(stageIndex, keyGroups, batch, results)));
  }

  private void finishBatch(
      int stageIndex, BitSet keyGroups, LoadBatch batch, List<DetachedKeyGroup> results) {
    readBytes += results.isEmpty() ? 0 : batch.countReadBytes(false);
    runningBatchCount--;
    stages.get(stageIndex).finishBatch(keyGroups, results);
    if (isDiscarded) {
      discardKeyGroups();
    }
    startNextBatch();
    if (isIdle()) {
      idleListener.run();
    }
  }

  private void freeKeyGroups(List<DetachedKeyGroup> keyGroups) {
    if (!keyGroups.isEmpty()) {
      environment.getBlockingExecutor().execute(() -> keyGroups.forEach(DetachedKeyGroup::close));
    }
  }
}
