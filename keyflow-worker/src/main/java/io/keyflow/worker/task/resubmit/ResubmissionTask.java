package io.keyflow.worker.task.resubmit;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.checkpoint.BlockEntry;
import io.keyflow.checkpoint.CheckpointObjectReader;
import io.keyflow.checkpoint.Resubmissions;
import io.keyflow.operators.call.CallGuard;
import io.keyflow.operators.call.CallTimeoutException;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.worker.shuffle.Barrier;
import io.keyflow.worker.shuffle.ChannelWriter;
import io.keyflow.worker.shuffle.Progress;
import io.keyflow.worker.shuffle.SavePlan;
import io.keyflow.worker.shuffle.Watermark;
import io.keyflow.worker.table.ReferenceTables;
import io.keyflow.worker.task.MailboxTask;
import io.keyflow.worker.task.OutputQuota;
import io.keyflow.worker.task.SourceConfig;
import io.keyflow.worker.task.TaskEpoch;
import io.keyflow.worker.task.TaskOutput;
import io.keyflow.worker.task.TaskSnapshot;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Feeds the job the rejected records that an operator resubmissions. It is a producer of every
 * stage, and holds back no watermark, and a recovery only until its catch-up position (R2). It runs
 * on the attempt's first worker only.
 *
 * <p>Invariant: at a barrier, exactly the blocks before the task's position are in its output.
 */
public final class ResubmissionTask extends MailboxTask {
  private static final Logger LOG = LoggerFactory.getLogger(ResubmissionTask.class);
  private static final long RETRY_DELAY_NANOS = 1_000_000_000;
  private static final int READ_SIZE_BYTES = 1 << 20;

  /** What the task needs in every attempt. */
  public record Definition(
      JobGraph graph,
      String jobFingerprint,
      Map<String, Source> sources,
      Map<String, String> sinkUris,
      List<Boolean> hasEventTimeByStage,
      SourceConfig config,
      NodeEnvironment environment,
      ReferenceTables tables) {
    Clock clock() {
      return environment.getClock();
    }
  }

  private record Block(List<ResubmittedRecord> records, boolean isLast) {}

  private final Definition definition;
  private @Nullable Attempt current;

  /** Confined to the control thread. */
  private boolean isStarted;

  private volatile boolean isCheckpointRequested;
  private volatile @Nullable String readFailure;

  public ResubmissionTask(Definition definition) {
    this.definition = definition;
  }

  /** Continues at {@code position}. The previous attempt must have been stopped. */
  public void startAttempt(
      TaskEpoch epoch, ResubmissionPosition position, Map<Integer, ChannelWriter> channelsByStage) {
    isStarted = true;
    postCommand(() -> current = new Attempt(epoch, position, channelsByStage));
  }

  public void stopAttempt() {
    if (!isStarted) {
      return;
    }
    isStarted = false;
    postCommand(
        () -> {
          current = null;
          isCheckpointRequested = false;
          readFailure = null;
        });
  }

  /**
   * Supplies the resubmissions that the latest checkpoint does not reflect entirely, oldest first.
   */
  public void updateResubmissions(List<Resubmission> resubmissions, CheckpointStore store) {
    postCommand(
        () -> {
          if (current != null) {
            current.startReading(resubmissions, store);
          }
        });
  }

  public void triggerCheckpoint(CheckpointId checkpointId, SavePlan savePlan) {
    postCommand(
        () -> {
          if (current != null) {
            current.takeSnapshot(new Barrier(checkpointId, savePlan, Barrier.NO_INPUT));
          }
        });
  }

  /** Sends a handoff's barrier, and reads no more until the next {@link #startAttempt}. */
  public void finishEpoch(CheckpointId checkpointId, SavePlan savePlan) {
    postCommand(
        () -> {
          if (current != null) {
            current.takeSnapshot(new Barrier(checkpointId, savePlan, Barrier.NO_INPUT));
            current = null;
            readFailure = null;
          }
        });
  }

  /** Returns whether a resubmission has ended since the last barrier. */
  public boolean isCheckpointRequested() {
    return isCheckpointRequested;
  }

  public Optional<WaitCondition> getWaitCondition() {
    return Optional.ofNullable(readFailure)
        .map(
            message ->
                WaitCondition.newBuilder()
                    .setKind(WaitCondition.Kind.KIND_RESUBMISSION_UNREADABLE)
                    .setMessage(message)
                    .build());
  }

  @Override
  protected long processInput() {
    if (current == null) {
      return WAIT_FOR_WAKE_UP;
    }
    return definition.tables().areCurrent()
        ? current.resubmissionBlock()
        : ReferenceTables.RETRY_NANOS;
  }

  @Override
  protected void recoverFromAbandonedCall(CallTimeoutException failure) {
    requireNonNull(current).recoverFromAbandonedCall(failure);
  }

  /** Blocks, and returns at least the block {@code firstIndex}. */
  private static List<Block> readBlocks(CheckpointObjectReader reader, int firstIndex)
      throws IOException {
    List<BlockEntry> entries = reader.readIndex();
    int endIndex = firstIndex;
    for (long sizeBytes = 0; endIndex < entries.size() && sizeBytes < READ_SIZE_BYTES; endIndex++) {
      sizeBytes += entries.get(endIndex).rawSizeBytes();
    }
    List<Block> blocks = new ArrayList<>();
    reader.readBlocks(
        entries.subList(firstIndex, endIndex),
        (_, entry, content) ->
            blocks.add(
                new Block(
                    Resubmissions.decodeBlock(content, entry.rawSizeBytes()),
                    entry.equals(entries.getLast()))));
    return blocks;
  }

  private final class Attempt {
    private final TaskEpoch epoch;

    private final Deque<Block> blocks = new ArrayDeque<>();
    private ResubmissionRouter router;
    private TaskOutput<?> output;
    private int nextRecordIndex;
    private ResubmissionPosition position;
    private List<Resubmission> resubmissions = List.of();
    private @Nullable CheckpointStore store;
    private @Nullable CheckpointObjectReader reader;
    private long readSequence;
    private boolean isReading;
    private long retryTimeNanos = Long.MIN_VALUE;

    Attempt(
        TaskEpoch epoch,
        ResubmissionPosition position,
        Map<Integer, ChannelWriter> channelsByStage) {
      this.epoch = epoch;
      this.position = position;
      if (epoch.isRecovery()) {
        definition.tables().requireCommittedRows();
      }
      this.router = new ResubmissionRouter(definition, epoch, channelsByStage);
      this.output = router.getOutput();
      writeProgress();
    }

    private void writeProgress() {
      boolean hasReachedCatchUpOffset =
          position.getSequence() > position.getCatchUpSequence()
              || (position.getSequence() == position.getCatchUpSequence()
                  && position.getBlockIndex() >= position.getCatchUpBlockIndex());
      if (hasReachedCatchUpOffset) {
        position = position.toBuilder().clearCatchUpSequence().clearCatchUpBlockIndex().build();
      }
      output.writeProgress(
          new Progress(Watermark.NONE, hasReachedCatchUpOffset, Progress.NO_INPUT));
    }

    void startReading(List<Resubmission> pendingResubmissions, CheckpointStore resubmissionStore) {
      resubmissions = pendingResubmissions;
      store = resubmissionStore;
    }

    void takeSnapshot(Barrier barrier) {
      isCheckpointRequested = false;
      epoch
          .listener()
          .onSnapshot(
              new TaskSnapshot.OfResubmission(barrier, output.writeBarrier(barrier), position));
    }

    /** Returns the result of {@link #runStep}. */
    long resubmissionBlock() {
      ResubmissionPosition start = position;
      if (isReading || !output.hasCredit()) {
        return WAIT_FOR_WAKE_UP;
      }
      if (blocks.isEmpty()) {
        return requestBlocks(start);
      }
      if (output.isQuotaExhausted()) {
        return OutputQuota.RETRY_NANOS;
      }
      finishBlock();
      return RUN_AGAIN;
    }

    /** Finishes the block too, because a barrier can be the next command. */
    void recoverFromAbandonedCall(CallTimeoutException failure) {
      router =
          router.createSuccessor(blocks.getFirst().records().get(nextRecordIndex - 1), failure);
      output = router.getOutput();
      finishBlock();
    }

    private void finishBlock() {
      ResubmissionPosition start = position;
      Block block = blocks.getFirst();
      CallGuard guard = getCallGuard();
      while (nextRecordIndex < block.records().size()) {
        ResubmittedRecord record = block.records().get(nextRecordIndex++);
        if (!Resubmissions.isSuperseded(start, record.getCheckpointId())) {
          router.routeRecord(record, guard);
        }
      }
      blocks.removeFirst();
      nextRecordIndex = 0;
      output.flush();
      position =
          start.toBuilder()
              .setSequence(block.isLast() ? readSequence + 1 : readSequence)
              .setBlockIndex(block.isLast() ? 0 : start.getBlockIndex() + 1)
              .build();
      if (position.getCatchUpSequence() > 0) {
        writeProgress();
      }
      if (block.isLast()) {
        isCheckpointRequested = true;
      }
    }

    private long requestBlocks(ResubmissionPosition start) {
      List<Resubmission> pending = Resubmissions.listPending(resubmissions, start);
      if (pending.isEmpty()) {
        return WAIT_FOR_WAKE_UP;
      }
      long nowNanos = definition.clock().getElapsedNanos();
      if (nowNanos < retryTimeNanos) {
        return retryTimeNanos - nowNanos;
      }
      Resubmission resubmission = pending.getFirst();
      if (reader == null || readSequence != resubmission.getSequence()) {
        reader = Resubmissions.openResubmission(requireNonNull(store), resubmission);
        readSequence = resubmission.getSequence();
      }
      if (start.getSequence() != readSequence) {
        // The position of a restored checkpoint can be inside a resubmission that has expired.
        position = start.toBuilder().setSequence(readSequence).clearBlockIndex().build();
        return RUN_AGAIN;
      }
      CheckpointObjectReader openReader = reader;
      isReading = true;
      definition
          .environment()
          .callBlocking(
              () -> readBlocks(openReader, start.getBlockIndex()),
              ResubmissionTask.this::postCommand,
              result -> finishRead(result, null),
              failure ->
                  finishRead(
                      List.of(),
                      "Cannot read the replay %s, and will retry: %s"
                          .formatted(
                              resubmission.getObjectName(), Failures.describeFailure(failure))));
      return WAIT_FOR_WAKE_UP;
    }

    private void finishRead(List<Block> result, @Nullable String failure) {
      if (!equals(current)) {
        return;
      }
      isReading = false;
      blocks.addAll(result);
      if (failure != null) {
        retryTimeNanos = definition.clock().getElapsedNanos() + RETRY_DELAY_NANOS;
        if (readFailure == null) {
          LOG.warn("{}", failure);
        }
      }
      readFailure = failure;
    }
  }
}
