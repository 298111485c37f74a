package io.keyflow.worker.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.backup.BlocksHeader;
import io.keyflow.protocol.backup.HolderMessage;
import io.keyflow.protocol.backup.OwnerItem;
import io.keyflow.protocol.backup.OwnerMessage;
import io.keyflow.protocol.control.BackupPlan;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.state.SnapshotBlock;
import io.keyflow.state.StateLayout;
import io.keyflow.state.StateSnapshot;
import io.keyflow.state.store.StoreFactory;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import io.keyflow.worker.task.BackupFeed.TaskChanges;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupSenderTest {
  private static final AttemptId ATTEMPT = new AttemptId(1);
  private static final WorkerDescriptor HOLDER =
      WorkerDescriptor.newBuilder().setIncarnation(2).setHost("holder").setPort(7000).build();

  private final EventQueue events = new EventQueue(1, _ -> {});
  private final SimulatedNetwork network = new SimulatedNetwork(events);
  private final SimulatedProcess owner = new SimulatedProcess(events, network, "owner");
  private final BackupSender sender =
      new BackupSender(
          owner.createTransport("transfer"),
          owner.getEventLog(),
          1,
          new BackupStages(
              "job",
              List.of(
                  new BackupStages.Stage(
                      "stage",
                      new StoreFactory(new StateLayout(List.of(), StateLayout.NO_TTL), 0)
                          .createCopyLoader()))));
  private final List<Long> acknowledgedIds = new ArrayList<>();
  private final List<OwnerItem> receivedItems = new ArrayList<>();

  /** M9. A holder behind a slow link is never silent. */
  @Test
  void stopsWaitingForASlowHolderAndThenReportsIt() {
    startHolderThatConfirmsNothing();
    sender.startAttempt(ATTEMPT, CheckpointId.INITIAL, List.of());
    sender.applyPlan(
        BackupPlan.newBuilder()
            .setAttempt(ATTEMPT.value())
            .addTargets(BackupTarget.newBuilder().setHolder(HOLDER).setHoldsOutput(true))
            .build());
    replicateCheckpoint(1);
    events.runFor(Duration.ofMillis(250));

    replicateCheckpoint(2);
    events.runFor(Duration.ofSeconds(1));
    assertThat(acknowledgedIds).containsExactly(1L);

    events.runFor(Duration.ofMillis(500));
    replicateCheckpoint(3);
    assertThat(acknowledgedIds).containsExactly(1L, 2L, 3L);
    assertThat(sender.getFailedHolders()).isEmpty();

    events.runFor(Duration.ofSeconds(2));
    assertThat(sender.getFailedHolders()).containsExactly(HOLDER.getIncarnation());
  }

  /** M1. The key group has left and returned without a plan or a barrier in between. */
  @Test
  void seedsAKeyGroupAgainWhoseChangesWereInterrupted() {
    var keyGroups = new BitSet();
    keyGroups.set(0);
    var target =
        BackupTarget.newBuilder()
            .setHolder(HOLDER)
            .setKeyGroups(KeyGroupSets.encode(keyGroups))
            .build();
    startHolderThatConfirmsNothing();
    sender.startAttempt(ATTEMPT, CheckpointId.INITIAL, List.of());
    sender.inheritBackups(new CheckpointId(1), List.of(target));
    sendEmptyChanges(2, new BitSet(), keyGroups);
    events.runFor(Duration.ofMillis(250));
    assertThat(sender.describeBackups(keyGroups)).containsExactly(target);

    sendEmptyChanges(3, keyGroups, new BitSet());

    assertThat(sender.describeBackups(keyGroups)).isEmpty();
    assertThat(sender.getUnseededKeyGroups(0)).isEqualTo(keyGroups);
  }

  /** M1. The holder's first reply arrives only after a second handoff. */
  @Test
  void sendsEveryDeltaOfAnInheritedCopyBeforeTheHolderHasAnswered() {
    var keyGroups = new BitSet();
    keyGroups.set(0);
    startHolderThatConfirmsNothing();
    sender.startAttempt(ATTEMPT, CheckpointId.INITIAL, List.of());
    sender.inheritBackups(
        new CheckpointId(1),
        List.of(
            BackupTarget.newBuilder()
                .setHolder(HOLDER)
                .setKeyGroups(KeyGroupSets.encode(keyGroups))
                .build()));
    sendChanges(2, keyGroups, keyGroups, List.of(new EmptyDelta()));
    sender.inheritBackups(new CheckpointId(2), List.of());
    sendChanges(3, new BitSet(), new BitSet(), List.of(new EmptyDelta()));
    events.runFor(Duration.ofMillis(250));
    sendChanges(4, new BitSet(), new BitSet(), List.of(new EmptyDelta()));

    sender.replicateCheckpoint(
        new Backups.Checkpoint(ATTEMPT, new CheckpointId(4), keyGroups, List.of()), _ -> {});
    events.runFor(Duration.ofMillis(250));

    assertThat(receivedItems)
        .filteredOn(OwnerItem::hasBlocksHeader)
        .map(OwnerItem::getBlocksHeader)
        .extracting(BlocksHeader::getCheckpointId, BlocksHeader::getPreviousDeltaIdsList)
        .containsExactly(tuple(2L, List.of(1L)), tuple(3L, List.of(2L)), tuple(4L, List.of(3L)));
    assertThat(receivedItems.getLast().getCheckpointEnd().getDeltaIdSumsList()).containsExactly(4L);
  }

  private record EmptyDelta() implements SnapshotBlock {
    @Override
    public int getKeyGroup() {
      return 0;
    }

    @Override
    public boolean isSelfContained() {
      return false;
    }

    @Override
    public int getSizeBytes() {
      return 0;
    }

    @Override
    public void copyTo(int blockOffset, byte[] destination, int destinationOffset, int length) {}
  }

  private void sendEmptyChanges(
      long checkpointId, BitSet interruptedKeyGroups, BitSet adoptedKeyGroups) {
    sendChanges(checkpointId, interruptedKeyGroups, adoptedKeyGroups, List.of());
  }

  private void sendChanges(
      long checkpointId,
      BitSet interruptedKeyGroups,
      BitSet adoptedKeyGroups,
      List<SnapshotBlock> blocks) {
    var changes =
        new StateSnapshot() {
          @Override
          public List<SnapshotBlock> getBlocks() {
            return blocks;
          }

          @Override
          public void close() {}
        };
    sender.sendChanges(
        ATTEMPT,
        new TaskChanges(
            new CheckpointId(checkpointId), 0, interruptedKeyGroups, adoptedKeyGroups, changes));
  }

  private void replicateCheckpoint(long checkpointId) {
    sender.replicateCheckpoint(
        new Backups.Checkpoint(ATTEMPT, new CheckpointId(checkpointId), new BitSet(), List.of()),
        backups -> {
          assertThat(backups).isEmpty();
          acknowledgedIds.add(checkpointId);
        });
  }

  private void startHolderThatConfirmsNothing() {
    new SimulatedProcess(events, network, HOLDER.getHost())
        .createTransport("transfer")
        .listen(
            new NodeAddress(HOLDER.getHost(), HOLDER.getPort()).getTransferEndpoint().port(),
            connection -> {
              events.scheduleRepeatedly(
                  () -> Duration.ofMillis(100),
                  () -> connection.sendMessage(HolderMessage.getDefaultInstance()));
              return new ConnectionHandler() {
                private boolean hasRequest;

                @Override
                public void onFrame(ByteBuf frame) throws IOException {
                  if (hasRequest) {
                    receivedItems.addAll(OwnerMessage.parseFrom(frame.nioBuffer()).getItemsList());
                  }
                  hasRequest = true;
                }

                @Override
                public void onClosed(String cause) {}
              };
            });
  }
}
