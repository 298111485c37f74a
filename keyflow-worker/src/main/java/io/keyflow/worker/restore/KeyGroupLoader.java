package io.keyflow.worker.restore;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.CorruptCheckpointException;
import io.keyflow.protocol.control.CheckpointReference;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.runtime.Backoff;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.worker.cache.CacheReader;
import io.keyflow.worker.dataflow.Dataflow;
import io.keyflow.worker.dataflow.JobStages;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the key groups that the current attempt is missing, and hands them to the dataflow. Those
 * of which this worker holds no backup (M11) come from its disk (K12) or the checkpoint store, in
 * parallel.
 *
 * <p>Thread ownership: the control thread. Reads run on the blocking executor.
 *
 * <p>Invariants: an attempt receives only key groups of its restore checkpoint (R1). A failed read
 * is reported and retried; no other checkpoint is tried instead (K5).
 */
public final class KeyGroupLoader {
  private static final Logger LOG = LoggerFactory.getLogger(KeyGroupLoader.class);
  private static final int READS_PER_BATCH = 8;

  /** A preload leaves most cores to the compilers and to the rest of the start. */
  private static final int THREADS_PER_PRELOAD_THREAD = 4;

  /** A leader that has not started an attempt with this worker by then may never do so. */
  private static final Duration PRELOAD_TIMEOUT = Duration.ofSeconds(10);

  private static final Backoff RETRY_BACKOFF =
      new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1));

  private final NodeEnvironment environment;
  private final Scheduler scheduler;
  private final CheckpointStore store;
  private final Dataflow dataflow;

  private final int parallelism;
  private final ReadQueue readQueue;
  private JobStages job;
  private List<StageLoad> stages;
  private Runnable statusListener = () -> {};

  private CheckpointReference checkpoint = CheckpointReference.getDefaultInstance();
  private @Nullable CheckpointReader reader;
  private CacheReader cache;
  private @Nullable Preload preload;
  private boolean hasHeardLeader;
  private long diskBytes;
  private long storeBytes;
  private boolean isOpeningCheckpoint;
  private boolean isAwaitingBackups;
  private AttemptId attempt = AttemptId.NONE;
  private BitSet owned = new BitSet();
  private BitSet expected = new BitSet();
  private boolean sharesStoreLimits;
  private int runningBatchCount;
  private String error = "";
  private boolean isDataError;
  private boolean isRetryScheduled;
  private int retryCount;

  public KeyGroupLoader(
      NodeEnvironment environment,
      Scheduler scheduler,
      CheckpointStore store,
      Dataflow dataflow,
      int parallelism) {
    this.environment = environment;
    this.scheduler = scheduler;
    this.store = store;
    this.dataflow = dataflow;
    job = dataflow.getJob();
    stages = StageLoad.createForStages(job);
    this.parallelism = parallelism;
    cache = new CacheReader(environment.getDisk(), scheduler);
    readQueue =
        new ReadQueue(environment, scheduler, READS_PER_BATCH * parallelism, new ReadListener());
  }

  /** Sets the callback for a change of {@link #getError}. */
  public void setStatusListener(Runnable listener) {
    statusListener = listener;
  }

  /** Starts a {@link Preload} of {@code keyGroups}, unless this worker has heard a leader. */
  public void preloadSnapshot(Manifest snapshot, BitSet keyGroups) {
    if (!hasHeardLeader) {
      preload =
          new Preload(
              environment,
              scheduler,
              job,
              new CheckpointReader(store, snapshot),
              cache,
              this::advanceLoading);
      preload.startLoading(keyGroups, Math.max(1, parallelism / THREADS_PER_PRELOAD_THREAD));
    }
  }

  /** Limits the time for which a standby keeps what it has preloaded. */
  public void recordLeaderContact() {
    if (!hasHeardLeader && preload != null) {
      scheduler.schedule(
          PRELOAD_TIMEOUT,
          () -> {
            if (collectNeededKeyGroups().isEmpty()) {
              discardPreload();
            }
          });
    }
    hasHeardLeader = true;
  }

  /** Frees what has been preloaded, because the worker gets its state in another way. */
  public void discardPreload() {
    if (preload != null) {
      preload.discardKeyGroups();
      preload = null;
    }
  }

  /** Starts to load the key groups that the attempt is certain to need, during the rollback. */
  public void startAttempt(
      AttemptId newAttempt,
      CheckpointReference restoreCheckpoint,
      BitSet ownedKeyGroups,
      int memberCount) {
    attempt = newAttempt;
    if (preload != null && !ownedKeyGroups.isEmpty()) {
      preload.stopLoading();
    }
    BitSet heldByTasks = owned;
    heldByTasks.andNot(expected);
    stages.forEach(stage -> heldByTasks.andNot(stage.required));
    sharesStoreLimits = heldByTasks.isEmpty();
    owned = (BitSet) ownedKeyGroups.clone();
    expected = (BitSet) ownedKeyGroups.clone();
    expected.andNot(heldByTasks);
    stages.forEach(stage -> stage.required.clear());
    selectJob(dataflow.getJob());
    selectCheckpoint(restoreCheckpoint);
    setRestoringWorkerCount(memberCount);
    isAwaitingBackups = !expected.isEmpty();
    if (isAwaitingBackups) {
      requestBackups();
    }
    advanceLoading();
  }

  /**
   * Sets the number of members that may be reading the store. A worker that entered the attempt
   * without state divides the store's limits by {@code workerCount}, because all of them may have
   * none.
   */
  public void setRestoringWorkerCount(int workerCount) {
    readQueue.setReaderCount(sharesStoreLimits ? workerCount : 1);
  }

  /** Keeps the next {@link #startAttempt} from loading key groups that are all in memory. */
  public void assumeKeyGroups(BitSet keyGroups) {
    owned = (BitSet) keyGroups.clone();
    expected = new BitSet();
    stages.forEach(stage -> stage.required.clear());
  }

  /** Hands the current attempt's missing key groups to the dataflow as they become available. */
  public void restoreKeyGroups(List<BitSet> missingKeyGroupsByStage) {
    expected = new BitSet();
    for (int stageIndex = 0; stageIndex < stages.size(); stageIndex++) {
      stages.get(stageIndex).required.or(missingKeyGroupsByStage.get(stageIndex));
    }
    advanceLoading();
  }

  /** Frees everything that is loaded and starts no further read. */
  public void cancelLoading() {
    discardPreload();
    startAttempt(attempt, checkpoint, new BitSet(), 1);
  }

  /** Returns the latest error of the unfinished loads, or an empty string. */
  public String getError() {
    return error;
  }

  /** Tells an error of the stored data from one of the store, for {@link #getError}. */
  public WaitCondition.Kind getErrorKind() {
    return isDataError
        ? WaitCondition.Kind.KIND_CHECKPOINT_UNREADABLE
        : WaitCondition.Kind.KIND_STORE_UNAVAILABLE;
  }

  private boolean isLoaded(BitSet keyGroups) {
    return stages.stream().allMatch(stage -> stage.isLoaded(keyGroups));
  }

  private boolean hasRequiredKeyGroups() {
    return stages.stream().anyMatch(stage -> !stage.required.isEmpty());
  }

  private BitSet collectNeededKeyGroups() {
    var needed = (BitSet) expected.clone();
    stages.forEach(stage -> needed.or(stage.required));
    return needed;
  }

  private void selectJob(JobStages selected) {
    if (!selected.equals(job)) {
      stages.forEach(stage -> freeKeyGroups(stage.takeAll()));
      job = selected;
      stages = StageLoad.createForStages(selected);
    }
  }

  private void selectCheckpoint(CheckpointReference selected) {
    if (!selected.equals(checkpoint)) {
      checkpoint = selected;
      reader = null;
      stages.forEach(stage -> freeKeyGroups(stage.takeAll()));
    }
  }

  private void requestBackups() {
    AttemptId requestingAttempt = attempt;
    dataflow
        .getBackups()
        .takeDurableCopies(
            attempt,
            (BitSet) expected.clone(),
            copies -> scheduler.execute(() -> addBackups(requestingAttempt, copies)));
  }

  private void addBackups(AttemptId requestingAttempt, List<List<DetachedKeyGroup>> copiesByStage) {
    if (!isAwaitingBackups || !requestingAttempt.equals(attempt)) {
      copiesByStage.forEach(this::freeKeyGroups);
      return;
    }
    isAwaitingBackups = false;
    int copyCount = 0;
    for (int stageIndex = 0; stageIndex < copiesByStage.size(); stageIndex++) {
      freeKeyGroups(stages.get(stageIndex).addCopies(copiesByStage.get(stageIndex)));
      copyCount = Math.max(copyCount, copiesByStage.get(stageIndex).size());
    }
    if (copyCount > 0) {
      environment
          .getEventLog()
          .recordEvent(
              "backups_restored", Map.of("attempt", attempt.value(), "key_group_count", copyCount));
    }
    advanceLoading();
  }

  private void advanceLoading() {
    releaseKeyGroups();
    if (isLoaded(expected) && !hasRequiredKeyGroups()) {
      if (reader != null) {
        finishRestore();
      }
      error = "";
      reader = null;
      retryCount = 0;
    } else if (!isRetryScheduled) {
      if (reader == null || !reader.coversKeyGroups(collectNeededKeyGroups())) {
        openCheckpoint();
      } else if (!isAwaitingBackups && (preload == null || preload.isIdle())) {
        startBatches(reader);
      }
    }
  }

  private void finishRestore() {
    diskBytes += preload == null ? 0 : preload.getReadBytes();
    discardPreload();
    if (diskBytes + storeBytes > 0) {
      environment
          .getEventLog()
          .recordEvent(
              "checkpoint_read",
              Map.of(
                  "attempt", attempt.value(), "disk_bytes", diskBytes, "store_bytes", storeBytes));
    }
    diskBytes = 0;
    storeBytes = 0;
    cache = new CacheReader(environment.getDisk(), scheduler);
  }

  /** Passes finished key groups to the dataflow, and frees those that nothing needs. */
  private void releaseKeyGroups() {
    for (int stageIndex = 0; stageIndex < stages.size(); stageIndex++) {
      List<DetachedKeyGroup> ready = stages.get(stageIndex).takeRequired();
      if (!ready.isEmpty()) {
        dataflow.adoptKeyGroups(attempt, stageIndex, ready);
      }
      freeKeyGroups(stages.get(stageIndex).takeUnneeded(expected));
    }
  }

  private void freeKeyGroups(List<DetachedKeyGroup> keyGroups) {
    if (!keyGroups.isEmpty()) {
      environment.getBlockingExecutor().execute(() -> keyGroups.forEach(DetachedKeyGroup::close));
    }
  }

  private void openCheckpoint() {
    if (isOpeningCheckpoint) {
      return;
    }
    isOpeningCheckpoint = true;
    CheckpointReference opened = checkpoint;
    BitSet keyGroups = collectNeededKeyGroups();
    readQueue.recordRequest(); // The directory.
    readQueue.recordRequest(); // The sections.
    environment.callBlocking(
        () ->
            CheckpointReader.openKeyGroups(
                store, opened.getManifestName(), opened.getCheckpointId(), keyGroups),
        scheduler,
        result -> {
          isOpeningCheckpoint = false;
          reader = opened.equals(checkpoint) ? result : null;
          advanceLoading();
        },
        failure -> {
          isOpeningCheckpoint = false;
          scheduleRetry(new CheckpointId(opened.getCheckpointId()), failure);
        });
  }

  private void startBatches(CheckpointReader source) {
    for (int stageIndex = 0; stageIndex < stages.size(); stageIndex++) {
      startStageBatches(source, stageIndex, stages.get(stageIndex).required);
      startStageBatches(source, stageIndex, expected);
    }
  }

  private void startStageBatches(CheckpointReader source, int stageIndex, BitSet candidates) {
    JobStages loadedJob = job;
    StageLoad stage = stages.get(stageIndex);
    int batchSize = LoadBatch.computeBatchSize(source);
    while (runningBatchCount < parallelism) {
      BitSet keyGroups = stage.startBatch(candidates, batchSize);
      if (keyGroups.isEmpty()) {
        return;
      }
      runningBatchCount++;
      BooleanSupplier isNeeded =
          () ->
              source.getManifest().getCheckpointId() == checkpoint.getCheckpointId()
                  && (keyGroups.intersects(expected) || keyGroups.intersects(stage.required));
      var batch =
          new LoadBatch(
              source,
              cache,
              job.getSchema(stageIndex),
              keyGroups,
              read -> readQueue.submitRead(read, isNeeded));
      if (preload != null) {
        preload.transferKeyGroups(job, stageIndex, keyGroups, batch);
      }
      CompletableFuture<List<DetachedKeyGroup>> result =
          cache.superviseLoad(
              batch.loadKeyGroups(
                  environment.getBlockingExecutor(),
                  keyGroup -> loadedJob.createDetachedKeyGroup(stageIndex, keyGroup)),
              this::freeKeyGroups);
      var _ =
          result.whenComplete(
              (_, _) ->
                  scheduler.execute(() -> finishBatch(source, stage, keyGroups, batch, result)));
    }
  }

  private void finishBatch(
      CheckpointReader source,
      StageLoad stage,
      BitSet keyGroups,
      LoadBatch batch,
      CompletableFuture<List<DetachedKeyGroup>> result) {
    List<DetachedKeyGroup> results = List.of();
    if (!result.isCompletedExceptionally()) {
      results = result.resultNow();
      diskBytes += batch.countReadBytes(false);
      storeBytes += batch.countReadBytes(true);
      clearStoreError();
    } else if (result.exceptionNow() instanceof Error fatalError) {
      throw fatalError;
    } else if (!(result.exceptionNow() instanceof CancellationException)) {
      scheduleRetry(
          new CheckpointId(source.getManifest().getCheckpointId()), result.exceptionNow());
    }
    runningBatchCount--;
    if (source.getManifest().getCheckpointId() != checkpoint.getCheckpointId()
        || !stages.contains(stage)) {
      freeKeyGroups(results);
      results = List.of();
    }
    stage.finishBatch(keyGroups, results);
    advanceLoading();
  }

  /** The store works again, however long the remaining reads take. */
  private void clearStoreError() {
    if (!isDataError) {
      error = "";
    }
  }

  private void recordError(CheckpointId checkpointId, Throwable failure) {
    boolean isFirstError = error.isEmpty();
    isDataError = CorruptCheckpointException.isDataFailure(failure);
    error =
        "Cannot read checkpoint %d: %s"
            .formatted(
                checkpointId.value(),
                failure instanceof UncheckedIOException ? failure.getCause() : failure);
    if (isFirstError) {
      LOG.warn("{}. Retrying until the read succeeds", error);
      statusListener.run();
    }
  }

  private void scheduleRetry(CheckpointId checkpointId, Throwable failure) {
    recordError(checkpointId, failure);
    if (!isRetryScheduled) {
      isRetryScheduled = true;
      retryCount++;
      scheduler.schedule(
          RETRY_BACKOFF.getDelay(retryCount),
          () -> {
            isRetryScheduled = false;
            advanceLoading();
          });
    }
  }

  private final class ReadListener implements ReadQueue.Listener {
    private int failureCount;

    @Override
    public void onSuccess() {
      failureCount = 0;
      clearStoreError();
    }

    @Override
    public Duration onStoreFailure(Exception failure) {
      recordError(new CheckpointId(checkpoint.getCheckpointId()), failure);
      return RETRY_BACKOFF.getDelay(++failureCount);
    }
  }
}
