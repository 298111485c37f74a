package io.keyflow.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.Codecs;
import io.keyflow.state.BarrierSnapshot;
import io.keyflow.state.ByteQueue;
import io.keyflow.state.CopyLoader;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.SnapshotBlock;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.SnapshotRequest;
import io.keyflow.state.StateLayout;
import io.keyflow.state.StateSnapshot;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Runs snapshots, backups, rollbacks, promotions and restores on a small temporary store, so that
 * the JIT compiler has seen those paths before a recovery needs them. Otherwise the first rollback
 * also discards the compiled event path, which shares code with it, just before the replay.
 */
final class RecoveryWarmUp {
  private static final int ROUND_COUNT = 6;
  private static final int KEY_GROUP_COUNT = 64;
  private static final int KEY_COUNT = 2_000;
  private static final int EVENTS_PER_INTERVAL = 1_000;
  private static final int MAX_ELEMENT_LENGTH = 200;

  private final StoreFactory factory;
  private final KeyedStore store;
  private final SplittableRandom random = new SplittableRandom(0);
  private long checkpointId;
  private long durableCheckpointId;

  private RecoveryWarmUp(StoreFactory factory, KeyedStore store) {
    this.factory = factory;
    this.store = store;
  }

  static void runRounds(StoreFactory factory) {
    try (KeyedStore store = factory.createStore()) {
      var warmUp = new RecoveryWarmUp(factory, store);
      store.rollBack(0, 0);
      warmUp.createKeyGroups().forEach(store::adoptKeyGroup);
      for (int round = 0; round < ROUND_COUNT; round++) {
        warmUp.runRestoreRound();
        warmUp.runPromotionRound();
      }
    }
  }

  private void runRestoreRound() {
    List<DetachedKeyGroup> restored = createKeyGroups();
    for (SnapshotMode mode : List.of(SnapshotMode.FULL, SnapshotMode.INCREMENTAL)) {
      applyEvents();
      long baseCheckpointId = durableCheckpointId;
      durableCheckpointId = ++checkpointId;
      store.startSnapshot(
          SnapshotRequest.withoutChanges(checkpointId, baseCheckpointId, mode),
          snapshot -> applyBlocks(snapshot.stored(), restored));
      applyEvents();
      store.rollBack(checkpointId, durableCheckpointId);
    }
    restored.forEach(store::adoptKeyGroup);
  }

  private void runPromotionRound() {
    CopyLoader loader = factory.createCopyLoader();
    List<DetachedKeyGroup> copies =
        IntStream.range(0, KEY_GROUP_COUNT).mapToObj(loader::createCopy).toList();
    var seeds = new BitSet();
    seeds.set(0, KEY_GROUP_COUNT);
    for (int barrier = 0; barrier < 2; barrier++) {
      store.startSnapshot(
          new SnapshotRequest(++checkpointId, 0, SnapshotMode.NONE, true, seeds),
          snapshot -> applyChanges(snapshot, loader, copies));
      seeds.clear();
      applyEvents();
      store.finishSnapshot();
    }
    store.startSnapshot(
        SnapshotRequest.withoutChanges(checkpointId + 1, 0, SnapshotMode.NONE), _ -> {});
    store.rollBack(checkpointId, durableCheckpointId);
    copies.forEach(copy -> store.adoptCopy(copy, checkpointId));
    checkpointId++;
  }

  private void applyChanges(
      BarrierSnapshot snapshot, CopyLoader loader, List<DetachedKeyGroup> copies) {
    try (StateSnapshot changes = snapshot.changes()) {
      boolean hasSeeds = changes.getBlocks().stream().anyMatch(SnapshotBlock::isSelfContained);
      List<SnapshotBlock> blocks =
          changes.getBlocks().stream()
              .filter(block -> block.isSelfContained() == hasSeeds)
              .toList();
      var bytes = new ByteQueue();
      blocks.forEach(block -> bytes.addBytes(ByteBuffer.wrap(block.toByteArray())));
      loader.applyBlocks(
          checkpointId,
          blocks.stream().map(block -> copies.get(block.getKeyGroup())).toList(),
          bytes,
          blocks.stream().mapToInt(SnapshotBlock::getSizeBytes).toArray());
    }
  }

  private List<DetachedKeyGroup> createKeyGroups() {
    return IntStream.range(0, KEY_GROUP_COUNT).mapToObj(factory::createDetachedKeyGroup).toList();
  }

  private void applyBlocks(StateSnapshot snapshot, List<DetachedKeyGroup> keyGroups) {
    try (snapshot) {
      for (SnapshotBlock block : snapshot.getBlocks()) {
        keyGroups
            .get(block.getKeyGroup())
            .applyBlock(checkpointId, block.toByteArray(), 0, block.getSizeBytes());
      }
    }
  }

  private void applyEvents() {
    for (int count = 0; count < EVENTS_PER_INTERVAL; count++) {
      int keyIndex = (int) (KEY_COUNT * Math.pow(random.nextDouble(), 3));
      byte[] key = ("warm-up-key-" + keyIndex + "-of-usual-length").getBytes(UTF_8);
      store.beginTransaction(
          keyIndex % KEY_GROUP_COUNT,
          key,
          0,
          key.length,
          store.computeKeyHash(key, 0, key.length),
          0);
      writeStates(store.getTransaction());
    }
  }

  private void writeStates(KeyTransaction transaction) {
    StateLayout layout = factory.getSchema().getLayout();
    for (int slot = 0; slot < layout.slots().size(); slot++) {
      String element = "x".repeat(random.nextInt(MAX_ELEMENT_LENGTH));
      if (!layout.isMapSlot(slot)) {
        transaction.addElement(slot, Codecs.STRING, element);
      } else if (layout.slots().get(slot).keyConverter() == null) { // It needs keys of its type.
        transaction.putMapEntry(slot, new byte[] {(byte) element.length()}, Codecs.STRING, element);
      }
    }
    transaction.commit(0);
  }
}
