package io.keyflow.worker.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.checkpoint.SegmentDirectory;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.protocol.backup.LogPart;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.BackupPlan;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.control.HeldEventsResponse;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.control.WorkerStatistics;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.UnsavedChange;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.MissingRecords;
import io.keyflow.worker.backup.Backups;
import io.keyflow.worker.backup.LogParts;
import io.keyflow.worker.dataflow.CatchUpSample;
import io.keyflow.worker.dataflow.ColdRecordCache;
import io.keyflow.worker.dataflow.Dataflow;
import io.keyflow.worker.dataflow.DataflowPlan;
import io.keyflow.worker.dataflow.Handoff;
import io.keyflow.worker.dataflow.JobPreparation;
import io.keyflow.worker.dataflow.JobStages;
import io.keyflow.worker.shuffle.SavePlan;
import io.keyflow.worker.task.WorkerJob;
import io.keyflow.worker.task.keyed.AppliedOffsets;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Records the control plane's calls. A key group's state is the concatenation of its blocks. */
final class FakeDataflow implements Dataflow, JobStages {
  WorkerJob code;
  final List<DataflowPlan> plans = new ArrayList<>();
  final Map<Integer, String> adoptedStates = new TreeMap<>();
  boolean isWarmingUp;
  long lagMillis = 5;
  long readUpToNanos;
  long unchangedReadUpToNanos = Long.MIN_VALUE;
  boolean hasRolledBack;
  boolean isKeyRolledBack;
  boolean isReplayed = true;
  int detachedKeyGroupCount;
  ViewReader.Result readResult = ViewReader.Result.FOUND;
  Runnable duringRead = () -> {};
  Runnable duringRollback = () -> {};

  @Override
  public void startAttempt(DataflowPlan plan) {
    plans.add(plan);
    isWarmingUp = false;
    duringRollback.run();
  }

  @Override
  public void prepareAttempt(Assignment assignment, List<SplitPosition> splits) {}

  @Override
  public void startWarmUp(DataflowPlan plan) {
    isWarmingUp = true;
  }

  @Override
  public List<String> drainKeySamples() {
    return List.of();
  }

  @Override
  public void warmUpSources(List<SplitPosition> splits, Duration duration) {}

  @Override
  public void stopWarmUp(OwnershipEpoch epoch) {
    assertThat(isWarmingUp).as("stopping the tasks of a real attempt").isTrue();
    isWarmingUp = false;
  }

  @Override
  public Handoff startHandoff(Assignment previous, DataflowPlan plan, Handoff.Listener listener) {
    throw new UnsupportedOperationException("The simulation tests handoffs");
  }

  @Override
  public void adoptKeyGroups(AttemptId attempt, int stageIndex, List<DetachedKeyGroup> keyGroups) {
    for (DetachedKeyGroup keyGroup : keyGroups) {
      adoptedStates.put(keyGroup.getKeyGroup(), ((TextKeyGroup) keyGroup).state);
      detachedKeyGroupCount--;
    }
  }

  @Override
  public DetachedKeyGroup createDetachedKeyGroup(int stageIndex, int keyGroup) {
    detachedKeyGroupCount++;
    return new TextKeyGroup(keyGroup);
  }

  @Override
  public ViewReader createViewReader(int stageIndex, int taskIndex) {
    return new ViewReader() {
      @Override
      public boolean isRolledBack(int keyGroup, byte[] key, int keyLength) {
        return isKeyRolledBack;
      }

      @Override
      public boolean isWaitingForWriter() {
        return false;
      }

      @Override
      public boolean hasOpenWriteSection() {
        return false;
      }

      @Override
      public Result readView(
          int viewIndex, int keyGroup, byte[] key, int keyOffset, int keyLength) {
        duringRead.run();
        return readResult;
      }

      @Override
      public MissingRecords getMissingRecords() {
        throw new UnsupportedOperationException();
      }

      @Override
      public void addColdRecord(ColdRecord record) {}

      @Override
      public void clearColdRecords() {}

      @Override
      public UnsavedChange findUnsavedChange() {
        return null;
      }

      @Override
      public long getVersion() {
        return 1;
      }

      @Override
      public byte[] getJsonArray() {
        return new byte[] {'1'};
      }

      @Override
      public int getJsonLength() {
        return 1;
      }
    };
  }

  @Override
  public StageSchema getSchema(int stageIndex) {
    return StageSchema.of(getCode().graph().stages().get(stageIndex));
  }

  @Override
  public void triggerCheckpoint(AttemptId attempt, CheckpointId checkpointId, SavePlan savePlan) {}

  @Override
  public void abortCheckpoint(AttemptId attempt, CheckpointId checkpointId) {}

  @Override
  public void completeCheckpoint(CheckpointId checkpointId) {}

  @Override
  public boolean isAwaitingCallResults(int stageIndex, int taskIndex) {
    return false;
  }

  @Override
  public boolean hasRolledBack(int stageIndex, int taskIndex, long attempt) {
    return hasRolledBack;
  }

  @Override
  public long getUnchangedReadUpToNanos(int stageIndex, int taskIndex) {
    return unchangedReadUpToNanos;
  }

  @Override
  public void completeSnapshot(CheckpointId checkpointId) {}

  @Override
  public boolean isSnapshotRequested() {
    return false;
  }

  @Override
  public boolean hasUnsavedOutput() {
    return false;
  }

  @Override
  public LogParts getLogParts() {
    return new LogParts() {
      @Override
      public void sendPart(WorkerDescriptor writer, LogPart part, Runnable onReceived) {}

      @Override
      public void setReceiver(BiConsumer<Long, LogPart> receiver) {}
    };
  }

  @Override
  public Backups getBackups() {
    return new Backups() {
      @Override
      public void takeDurableCopies(
          AttemptId attempt, BitSet keyGroups, Consumer<List<List<DetachedKeyGroup>>> receiver) {
        receiver.accept(List.of());
      }

      @Override
      public void releaseDeltasUpTo(CheckpointId checkpointId) {}

      @Override
      public void applyPlan(BackupPlan plan) {}

      @Override
      public void recordPausedPeers(List<Long> incarnations) {}

      @Override
      public void replicateCheckpoint(
          Checkpoint checkpoint, Consumer<List<ReplicationAcknowledgement.Backup>> receiver) {}

      @Override
      public void completeCheckpoints(
          AttemptId attempt, CheckpointId replicatedId, CheckpointId durableId) {}
    };
  }

  @Override
  public void updateResubmissions(
      AttemptId attempt, List<Resubmission> resubmissions, CheckpointStore store) {}

  @Override
  public AppliedOffsets getAppliedOffsets(int stageIndex, int taskIndex) {
    throw new UnsupportedOperationException();
  }

  @Override
  public JobStages getJob() {
    return this;
  }

  @Override
  public WorkerJob getCode() {
    return code;
  }

  @Override
  public JobPreparation prepareJob(WorkerJob job, JobSchema schema, JobPreparation.Plan plan) {
    throw new UnsupportedOperationException("The simulation tests deployments");
  }

  @Override
  public void discardPreparedJob() {}

  @Override
  public void changeStandbyJob(AttemptId attempt) {}

  @Override
  public int getKeyedTaskCount() {
    return 1;
  }

  @Override
  public long getLagMillis() {
    return lagMillis;
  }

  @Override
  public CatchUpSample sampleCatchUp() {
    return new CatchUpSample(lagMillis, isReplayed, false, 0);
  }

  @Override
  public ColdRecordCache getColdRecords() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getReadUpToNanos(int stageIndex, int taskIndex) {
    return readUpToNanos;
  }

  @Override
  public void setSegmentDirectory(SegmentDirectory directory) {}

  @Override
  public List<WaitCondition> getWaitConditions(boolean isCatchingUp) {
    return List.of();
  }

  @Override
  public void handleHeldEventsRequest(
      HeldEventsRequest request, Consumer<HeldEventsResponse> receiver) {}

  @Override
  public boolean isCheckpointRequested() {
    return false;
  }

  @Override
  public WorkerStatistics sampleStatistics() {
    return WorkerStatistics.getDefaultInstance();
  }

  @Override
  public void close() {}

  private final class TextKeyGroup implements DetachedKeyGroup {
    private final int keyGroup;
    private String state = "";

    TextKeyGroup(int keyGroup) {
      this.keyGroup = keyGroup;
    }

    @Override
    public int getKeyGroup() {
      return keyGroup;
    }

    @Override
    public void applyBlock(long checkpointId, InputStream block, int sizeBytes) {
      try {
        state += new String(block.readNBytes(sizeBytes), UTF_8);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public long getSizeBytes() {
      return state.length();
    }

    @Override
    public void close() {
      detachedKeyGroupCount--;
    }
  }

  @Override
  public long checkQueues() {
    return 0;
  }

  @Override
  public void setQueueLimit(long limitBytes) {}

  @Override
  public void setMaxResidentBytes(long sizeBytes) {}
}
