package io.keyflow.worker.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.UnsafeByteOperations;
import io.keyflow.checkpoint.CheckpointObjectReader;
import io.keyflow.checkpoint.CheckpointObjectWriter;
import io.keyflow.protocol.backup.BlocksHeader;
import io.keyflow.protocol.backup.OwnerItem;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.state.BarrierSnapshot;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.SnapshotBlock;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.SnapshotRequest;
import io.keyflow.state.StateLayout;
import io.keyflow.state.StateLayout.Slot;
import io.keyflow.state.StateMemory;
import io.keyflow.state.StateSnapshot;
import io.keyflow.state.memory.Allocator;
import io.keyflow.state.store.KeyTransaction;
import io.keyflow.state.store.KeyedStore;
import io.keyflow.state.store.StoreFactory;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** B3: a key that is five times the size of the heap moves without a second resident copy. */
@EnabledOnOs(OS.LINUX)
class LargeKeyTest {
  private static final int KEY_MIB = 160;

  @Test
  void movesThroughBackupsCheckpointsAndRollbacks() throws Exception {
    Process child =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms32m",
                "-Xmx32m",
                "-XX:+AlwaysPreTouch",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Child.class.getName())
            .redirectErrorStream(true)
            .start();
    try {
      String output = new String(child.getInputStream().readAllBytes(), UTF_8);
      assertThat(child.waitFor()).as("%s", output).isZero();
    } finally {
      child.destroyForcibly();
    }
  }

  static final class Child {
    private static final int ELEMENT_BYTES = 64 << 10;
    private static final int FRAME_BYTES = 128 << 10;
    private static final BitSet KEY_GROUPS = BitSet.valueOf(new long[] {1});
    private static final BitSet NO_SEEDS = new BitSet();

    private interface Action {
      void run() throws IOException;
    }

    private final StoreFactory factory =
        new StoreFactory(
            new StateLayout(
                List.of(Slot.ofList(100_000), Slot.ofList(100_000)), StateLayout.NO_TTL),
            1);
    private final KeyedStore store = factory.createStore();
    private long checkpointId;
    private int elementCount;

    public static void main(String[] arguments) throws IOException {
      var child = new Child();
      child.store.rollBack(0, 0);
      child.store.adoptKeyGroup(child.factory.createDetachedKeyGroup(0));
      child.appendElements(0, KEY_MIB * 3 / 4);
      child.appendElements(1, 1);
      child.promoteBackup();
      child.restoreCheckpoint();
      child.undoRemoval();
      child.store.close();
      assertThat(StateMemory.getAllocatedBytes()).isZero();
    }

    private void promoteBackup() throws IOException {
      var copies = new KeyGroupCopies(List.of(factory.createCopyLoader()));
      var session = new BackupSession(1, copies, CheckpointId.INITIAL, List.of(new BitSet()));
      takeChanges(NO_SEEDS).close();
      List<BarrierSnapshot> snapshots = new ArrayList<>();
      assertPeakGrowth(
          "a seed of a key that changes meanwhile",
          KEY_MIB,
          () -> {
            startSnapshot(KEY_GROUPS, snapshots::add);
            appendElements(0, 1);
            store.finishSnapshot();
          });
      sendBlock(snapshots.getFirst().changes(), session);
      // The second list outgrows its capacity, so the copy's whole entry moves.
      appendElements(1, KEY_MIB / 4);
      sendBlock(takeChanges(NO_SEEDS), session);

      long expectedChecksum = computeChecksum();
      store.adoptCopy(copies.takeCopies(List.of(KEY_GROUPS)).getFirst().getFirst(), checkpointId);
      assertThat(computeChecksum()).isEqualTo(expectedChecksum);
    }

    private void restoreCheckpoint() throws IOException {
      long expectedChecksum = computeChecksum();
      var objects = new SimulatedStore();
      DetachedKeyGroup restored = factory.createDetachedKeyGroup(0);
      try (StateSnapshot snapshot = takeChanges(KEY_GROUPS);
          var writer = new CheckpointObjectWriter(objects, "object", checkpointId)) {
        SnapshotBlock block = snapshot.getBlocks().getLast();
        writer.writeStateBlock("stage", 0, true, block::copyTo, block.getSizeBytes());
        var reader = new CheckpointObjectReader(objects, writer.commitObject());
        assertPeakGrowth(
            "a restore",
            KEY_MIB * 5 / 4,
            () ->
                reader.readStateBlocks(
                    "stage",
                    KEY_GROUPS,
                    (id, entry, content) ->
                        restored.applyBlock(id, content, entry.rawSizeBytes())));
      }
      store.adoptCopy(restored, checkpointId);
      assertThat(computeChecksum()).isEqualTo(expectedChecksum);
    }

    private void undoRemoval() {
      long expectedChecksum = computeChecksum();
      updateKey(transaction -> transaction.clearElements(1));
      assertThat(store.rollBack(checkpointId, 0)).isTrue();
      assertThat(computeChecksum()).isEqualTo(expectedChecksum);
    }

    private void sendBlock(StateSnapshot changes, BackupSession session) throws IOException {
      try (changes) {
        SnapshotBlock block = changes.getBlocks().getLast();
        session.addItem(
            OwnerItem.newBuilder()
                .setBlocksHeader(
                    BlocksHeader.newBuilder()
                        .setCheckpointId(checkpointId)
                        .addKeyGroups(0)
                        .addSizesBytes(block.getSizeBytes()))
                .build());
        for (int offset = 0; offset < block.getSizeBytes(); offset += FRAME_BYTES) {
          session.addItem(
              OwnerItem.newBuilder()
                  .setContent(UnsafeByteOperations.unsafeWrap(copyFrame(block, offset)))
                  .build());
        }
        assertPeakGrowth(
            "applying block " + checkpointId,
            KEY_MIB / 4,
            () -> session.applyBlocksUpTo(CheckpointId.MAX));
      }
    }

    private long computeChecksum() {
      try (StateSnapshot snapshot = takeChanges(KEY_GROUPS)) {
        SnapshotBlock block = snapshot.getBlocks().getLast();
        assertThat(block.getSizeBytes()).isGreaterThan(elementCount * ELEMENT_BYTES);
        var checksum = new CRC32C();
        for (int offset = 0; offset < block.getSizeBytes(); offset += FRAME_BYTES) {
          checksum.update(copyFrame(block, offset));
        }
        return checksum.getValue();
      }
    }

    private StateSnapshot takeChanges(BitSet seeds) {
      List<BarrierSnapshot> snapshots = new ArrayList<>();
      startSnapshot(seeds, snapshots::add);
      store.finishSnapshot();
      return snapshots.getFirst().changes();
    }

    private void startSnapshot(BitSet seeds, Consumer<BarrierSnapshot> receiver) {
      store.startSnapshot(
          new SnapshotRequest(++checkpointId, 0, SnapshotMode.NONE, true, seeds), receiver);
    }

    private void appendElements(int slot, int sizeMib) {
      var element = ByteBuffer.allocate(ELEMENT_BYTES);
      for (int count = 0; count < (sizeMib << 20) / ELEMENT_BYTES; count++) {
        element.putInt(0, ++elementCount);
        updateKey(
            transaction -> transaction.addEncodedElement(slot, element.array(), 0, ELEMENT_BYTES));
      }
    }

    private void updateKey(Consumer<KeyTransaction> writes) {
      byte[] key = {'k'};
      store.beginTransaction(0, key, 0, key.length, store.computeKeyHash(key, 0, key.length), 0);
      writes.accept(store.getTransaction());
      store.getTransaction().commit(0);
    }

    private static byte[] copyFrame(SnapshotBlock block, int offset) {
      var frame = new byte[Math.min(FRAME_BYTES, block.getSizeBytes() - offset)];
      block.copyTo(offset, frame, 0, frame.length);
      return frame;
    }

    private static void assertPeakGrowth(String operation, int maxMib, Action action)
        throws IOException {
      while (Allocator.INSTANCE.releasePage()) {
        // A resident reserve would hide the growth.
      }
      Files.writeString(Path.of("/proc/self/clear_refs"), "5"); // Resets the peak resident size.
      long startMib = readPeakResidentMib();
      action.run();
      assertThat(readPeakResidentMib() - startMib)
          .as("growth of the resident MiB during %s", operation)
          .isLessThanOrEqualTo(maxMib);
    }

    private static long readPeakResidentMib() throws IOException {
      return Files.readAllLines(Path.of("/proc/self/status")).stream()
          .filter(line -> line.startsWith("VmHWM:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) >> 10)
          .findFirst()
          .orElseThrow();
    }
  }
}
