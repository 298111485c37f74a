package io.keyflow.state.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.state.BarrierSnapshot;
import io.keyflow.state.CopyLoader;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.SnapshotRequest;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.store.TestStore.Block;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Takes the part of the leader, the checkpoint store and the backups for two stores. */
final class RandomHistory implements AutoCloseable {
  private static final long NONE = -1;

  /**
   * The expected state at a barrier, with the version floor of each key group and the segments that
   * the stores list.
   */
  private record Barrier(StateModel model, List<Long> versionFloors, List<SegmentId> segments) {}

  /** A key group that a store has had since one checkpoint, and up to another if it is retired. */
  private record Holding(TestStore store, int keyGroup, long firstId, long lastId) {}

  private final Random random;
  private final int keyGroupCount;
  private final boolean hasLogLimit;
  private final boolean interleavesSnapshotSteps;
  private final boolean hasCheckpointLog;
  private final List<TestStore> stores;
  private final TestStore[] owners;
  private final RandomEvents events;
  private final List<Holding> holdings = new ArrayList<>();
  private final BackupLog backup = new BackupLog();
  private final TestSegments segments = new TestSegments();

  /** Null if all keys stay hot. */
  private final @Nullable RandomSegmentBuilds builds;

  /** From the durable checkpoint on. */
  private final TreeMap<Long, Barrier> barriers = new TreeMap<>();

  private final List<Block> durableBlocks = new ArrayList<>();
  private final List<Block> pendingBlocks = new ArrayList<>();

  /** The blocks of a snapshot that compacts the checkpoint log. */
  private final List<Block> compactionBlocks = new ArrayList<>();

  private final List<Block> entryBlocks = new ArrayList<>();
  private final List<CopyLoader> loaders = new ArrayList<>();

  /** The durable blocks at the barrier of the compaction, once that is durable. */
  private @Nullable List<Block> compactedBlocks;

  private long compactionId = NONE;
  private long snapshotId;
  private boolean isPendingLogged;
  private long lastCheckpointId;
  private long pendingCheckpointId = NONE;
  private boolean isHandoffPending;

  RandomHistory(Random random, boolean hasColdKeys) {
    builds = hasColdKeys ? new RandomSegmentBuilds(random, segments) : null;
    this.random = random;
    keyGroupCount = 1 + random.nextInt(random.nextInt(4) == 0 ? 80 : 4);
    hasLogLimit = random.nextInt(3) == 0;
    long limitBytes = hasLogLimit ? 1L << random.nextInt(19) : Long.MAX_VALUE;
    interleavesSnapshotSteps = random.nextBoolean();
    StateLimits limits =
        hasColdKeys ? TestStore.createLimits(1 << random.nextInt(3, 14)) : StateLimits.DEFAULT;
    stores =
        List.of(
            new TestStore(TestStore.LAYOUT, keyGroupCount, limitBytes, limits),
            new TestStore(TestStore.LAYOUT, keyGroupCount, limitBytes, limits));
    stores.forEach(test -> test.segments = segments);
    owners = new TestStore[keyGroupCount];
    for (int keyGroup = 0; keyGroup < keyGroupCount; keyGroup++) {
      owners[keyGroup] = selectStore();
      getOther(owners[keyGroup]).store.dropKeyGroup(keyGroup);
      holdings.add(new Holding(owners[keyGroup], keyGroup, 0, Long.MAX_VALUE));
    }
    hasCheckpointLog = random.nextInt(4) > 0;
    events =
        new RandomEvents(
            stores,
            keyGroup -> owners[keyGroup],
            random,
            hasColdKeys && random.nextBoolean() ? 40 : 1);
    recordBarrier();
  }

  void runStep() {
    continueBuilds(1);
    switch (random.nextInt(hasCheckpointLog ? 29 : 22)) {
      case 0, 1, 2, 3 -> passBarrier(SnapshotMode.NONE, false);
      case 22, 23, 24 -> {
        if (!isHandoffPending) {
          passBarrier(SnapshotMode.NONE, true);
        }
      }
      case 25, 26 -> completeCheckpoint();
      case 27, 28 -> completeCompaction();
      case 4, 5 -> {
        if (!isHandoffPending) {
          passBarrier(
              random.nextInt(10) == 0 ? SnapshotMode.FULL : SnapshotMode.INCREMENTAL,
              hasCheckpointLog && random.nextInt(6) > 0);
        }
      }
      case 6, 7 -> completeCheckpoint();
      case 8, 9 -> recoverState();
      case 10 -> events.advanceTime();
      case 11 -> events.fireTimer(selectStore(), random.nextInt(2));
      case 12, 13, 14 -> handOverKeyGroups();
      case 15 -> verifyBackup();
      default -> applyEvents(1 << random.nextInt(9));
    }
  }

  /** Restores a random barrier, or the durable checkpoint if a key group has no copy of that. */
  void recoverState() {

    List<Long> ids = List.copyOf(barriers.keySet());
    long checkpointId = random.nextBoolean() ? ids.getLast() : ids.get(random.nextInt(ids.size()));
    if (!tryRestore(checkpointId)) {
      assertThat(tryRestore(barriers.firstKey())).isTrue();
    }
    Barrier restored = barriers.lastEntry().getValue();
    events.restoreModel(restored.model);
    assertThat(listVersionFloors()).isEqualTo(restored.versionFloors);
  }

  @Override
  public void close() {
    stores.forEach(TestStore::close);
    loaders.forEach(loader -> loader.releaseDeltasUpTo(Long.MAX_VALUE));
  }

  private void applyEvents(int eventCount) {
    for (int count = 0; count < eventCount; count++) {
      if (interleavesSnapshotSteps && random.nextInt(30) == 0) {
        selectStore().store.continueSnapshot(1);
      }
      continueBuilds(10);
      events.applyEvent();
    }
  }

  /** Runs a step of an offload or a compaction in one of {@code interval} calls. */
  private void continueBuilds(int interval) {
    if (builds != null && random.nextInt(interval) == 0) {
      int keyGroup = random.nextInt(keyGroupCount);
      builds.runStep(owners[keyGroup].store, keyGroup, lastCheckpointId);
    }
  }

  private void passBarrier(SnapshotMode mode, boolean isLogged) {

    finishSnapshots();
    lastCheckpointId += 1 + random.nextInt(3); // The IDs between are skipped barriers.
    var seeds = new BitSet();
    IntStream.range(0, keyGroupCount).filter(_ -> random.nextInt(4) == 0).forEach(seeds::set);
    var request =
        new SnapshotRequest(
            lastCheckpointId,
            barriers.firstKey(),
            isLogged,
            snapshotId,
            mode,
            random.nextInt(12) > 0,
            seeds);
    if (request.isUploaded()) {
      pendingCheckpointId = lastCheckpointId;
      pendingBlocks.clear();
      isPendingLogged = isLogged;
    }
    if (request.isStored()) {
      compactionId = isLogged ? lastCheckpointId : NONE;
      compactionBlocks.clear();
      compactedBlocks = null;
    }
    if (!request.needsChanges()) {
      backup.addGap(lastCheckpointId);
    }
    for (TestStore test : stores) {
      List<Integer> expectedSeeds =
          seeds.stream()
              .filter(keyGroup -> request.needsChanges() && owners[keyGroup].equals(test))
              .boxed()
              .toList();
      test.store.startSnapshot(
          request, snapshot -> receiveSnapshot(request, expectedSeeds, snapshot));
    }
    recordBarrier();
  }

  private void receiveSnapshot(
      SnapshotRequest request, List<Integer> expectedSeeds, BarrierSnapshot snapshot) {
    List<Block> stored = TestStore.takeBlocks(request.checkpointId(), snapshot.stored());
    List<Block> changes = TestStore.takeBlocks(request.checkpointId(), snapshot.changes());
    List<Block> logged = TestStore.takeBlocks(request.checkpointId(), snapshot.logged());
    assertThat(stored.isEmpty() || request.isStored()).isTrue();
    assertThat(logged.isEmpty() || request.isLogged()).isTrue();
    assertThat(changes.isEmpty() || request.needsChanges()).isTrue();
    assertThat(changes.stream().filter(Block::isSelfContained).map(Block::keyGroup).toList())
        .isEqualTo(expectedSeeds);
    pendingBlocks.addAll(logged);
    (request.isLogged() ? compactionBlocks : pendingBlocks).addAll(stored);
    backup.addBlocks(changes);
  }

  private void recordBarrier() {
    List<SegmentId> listedSegments =
        stores.stream()
            .flatMap(test -> test.store.getColdKeys().listSegments().stream())
            .map(SegmentUsage::id)
            .toList();
    barriers.put(
        lastCheckpointId, new Barrier(events.copyModel(), listVersionFloors(), listedSegments));
  }

  /** A store that is not told learns of it from the next uploaded barrier or rollback. */
  private void completeCheckpoint() {
    if (pendingCheckpointId == NONE) {
      return;
    }
    if (pendingCheckpointId == barriers.lastKey()) {
      finishSnapshots();
    }
    if (isPendingLogged) {
      addBlocks(durableBlocks, pendingBlocks, Long.MAX_VALUE);
      entryBlocks.addAll(pendingBlocks);
    } else {
      addBlocks(durableBlocks, pendingBlocks, snapshotId);
      snapshotId = pendingCheckpointId;
    }
    if (pendingCheckpointId == compactionId) {
      compactedBlocks = new ArrayList<>(durableBlocks);
    }
    barriers.headMap(pendingCheckpointId).clear();
    List<SegmentId> retained = barriers.firstEntry().getValue().segments;
    segments.deleteSegments(
        id -> id.checkpointId() < barriers.firstKey() && !retained.contains(id));
    for (TestStore test : stores) {
      if (random.nextBoolean()) {
        test.store.completeCheckpoint(pendingCheckpointId);
      }
      test.store.freeRetiredKeyGroups();
    }
    holdings.removeIf(holding -> holding.lastId != Long.MAX_VALUE);
    pendingCheckpointId = NONE;
    isHandoffPending = false;
    loaders.stream()
        .filter(_ -> random.nextBoolean())
        .forEach(loader -> loader.releaseDeltasUpTo(barriers.firstKey()));
    verifyDurableBlocks();
  }

  /** A store that is not told learns of it from the next snapshot. */
  private void completeCompaction() {
    if (compactedBlocks == null) {
      return;
    }
    addBlocks(compactedBlocks, compactionBlocks, snapshotId);
    snapshotId = compactionId;
    entryBlocks.removeIf(block -> block.checkpointId() <= snapshotId);
    addBlocks(compactedBlocks, entryBlocks, Long.MAX_VALUE);
    durableBlocks.clear();
    durableBlocks.addAll(compactedBlocks);
    compactedBlocks = null;
    stores.stream()
        .filter(_ -> random.nextBoolean())
        .forEach(test -> test.store.completeSnapshot(snapshotId));
    verifyDurableBlocks();
  }

  /** A delta replaces its key group's blocks after {@code baseId}, and a base all of them. */
  private static void addBlocks(List<Block> chains, List<Block> blocks, long baseId) {
    for (Block block : blocks) {
      chains.removeIf(
          old ->
              old.keyGroup() == block.keyGroup()
                  && (block.isSelfContained() || old.checkpointId() > baseId));
      chains.add(block);
    }
  }

  private void verifyDurableBlocks() {
    var factory = new StoreFactory(TestStore.LAYOUT, random.nextLong());
    for (int keyGroup = 0; keyGroup < keyGroupCount; keyGroup++) {
      verifyKeyGroup(
          factory,
          TestStore.applyBlocks(factory.createDetachedKeyGroup(keyGroup), durableBlocks),
          barriers.firstEntry().getValue().model);
    }
  }

  private boolean tryRestore(long checkpointId) {
    long durableId = barriers.firstKey();
    barriers.tailMap(checkpointId, false).clear();
    holdings.removeIf(holding -> holding.firstId > checkpointId || holding.lastId < checkpointId);
    for (TestStore test : stores) {
      if (!test.store.rollBack(checkpointId, durableId)) {
        assertThat(hasLogLimit).as("an undo log without a limit is incomplete").isTrue();
        holdings.removeIf(holding -> holding.store.equals(test));
      }
    }
    backup.discardAfter(checkpointId);
    if (pendingCheckpointId > checkpointId) {
      pendingCheckpointId = NONE;
    }
    isHandoffPending = false;
    Map<TestStore, Map<Integer, DetachedKeyGroup>> copies = loadCopies(checkpointId);
    boolean isRestored = true;
    for (int keyGroup = 0; keyGroup < keyGroupCount; keyGroup++) {
      isRestored &= tryAssignKeyGroup(keyGroup, checkpointId, copies);
    }
    copies.values().forEach(group -> group.values().forEach(DetachedKeyGroup::close));
    return isRestored;
  }

  /** Keeps a key group in a store that has it, promotes its backup or restores it. */
  private boolean tryAssignKeyGroup(
      int keyGroup, long checkpointId, Map<TestStore, Map<Integer, DetachedKeyGroup>> copies) {
    List<Holding> held = holdings.stream().filter(holding -> holding.keyGroup == keyGroup).toList();
    assertThat(stores.stream().filter(test -> test.store.hasKeyGroup(keyGroup)))
        .containsExactlyInAnyOrderElementsOf(held.stream().map(Holding::store).toList());
    holdings.removeAll(held);
    TestStore owner = selectStore();
    DetachedKeyGroup copy = requireNonNull(copies.get(owner)).get(keyGroup);
    boolean isDurable = checkpointId == barriers.firstKey();
    long firstId = checkpointId;
    if (!held.isEmpty() && (random.nextInt(4) > 0 || (copy == null && !isDurable))) {
      Holding kept = held.get(random.nextInt(held.size()));
      owner = kept.store;
      firstId = kept.firstId;
    } else if (copy != null && (!isDurable || random.nextBoolean())) {
      owner.store.adoptCopy(copy, checkpointId);
    } else if (isDurable) {
      owner.store.adoptKeyGroup(
          TestStore.applyBlocks(owner.factory.createDetachedKeyGroup(keyGroup), durableBlocks));
    } else {
      return false;
    }
    owners[keyGroup] = owner;
    getOther(owner).store.dropKeyGroup(keyGroup);
    holdings.add(new Holding(owner, keyGroup, firstId, Long.MAX_VALUE));
    return true;
  }

  private void handOverKeyGroups() {
    if (isHandoffPending) {
      return;
    }
    passBarrier(hasCheckpointLog ? SnapshotMode.NONE : SnapshotMode.INCREMENTAL, hasCheckpointLog);
    int[] moving =
        backup.listSeededKeyGroups(lastCheckpointId).filter(_ -> random.nextBoolean()).toArray();
    for (int keyGroup : moving) {
      owners[keyGroup].store.retireKeyGroup(keyGroup, lastCheckpointId);
    }
    finishSnapshots();
    Map<TestStore, Map<Integer, DetachedKeyGroup>> copies = loadCopies(lastCheckpointId);
    for (int keyGroup : moving) {
      TestStore oldOwner = owners[keyGroup];
      owners[keyGroup] = getOther(oldOwner);
      owners[keyGroup].store.adoptCopy(
          copies.get(owners[keyGroup]).get(keyGroup), lastCheckpointId);
      holdings.replaceAll(
          holding ->
              holding.keyGroup == keyGroup
                  ? new Holding(oldOwner, keyGroup, holding.firstId, lastCheckpointId)
                  : holding);
      holdings.add(new Holding(owners[keyGroup], keyGroup, lastCheckpointId, Long.MAX_VALUE));
    }

    copies.values().forEach(group -> group.values().forEach(DetachedKeyGroup::close));
    isHandoffPending = true;
    events.verifyLiveState();
  }

  private Map<TestStore, Map<Integer, DetachedKeyGroup>> loadCopies(long checkpointId) {
    Map<TestStore, Map<Integer, DetachedKeyGroup>> copies = new HashMap<>();
    for (TestStore test : stores) {
      CopyLoader loader = test.factory.createCopyLoader();
      loader.releaseDeltasUpTo(barriers.firstKey() + random.nextInt(-4, 2));
      loaders.add(loader);
      copies.put(test, backup.loadCopies(loader, checkpointId));
    }
    return copies;
  }

  private void verifyBackup() {
    finishSnapshots();
    var factory = new StoreFactory(TestStore.LAYOUT, random.nextLong());
    backup
        .loadCopies(factory.createCopyLoader(), barriers.lastKey())
        .values()
        .forEach(copy -> verifyKeyGroup(factory, copy, barriers.lastEntry().getValue().model));
  }

  /** Closes {@code group}. */
  private void verifyKeyGroup(StoreFactory factory, DetachedKeyGroup group, StateModel expected) {
    try (group) {
      assertThat(StateModel.readKeyGroup(factory, group, segments, expected.sourceTime()))
          .isEqualTo(
              expected.filterKeys(
                  key -> stores.getFirst().getKeyGroup(key) == group.getKeyGroup()));
    }
  }

  private List<Long> listVersionFloors() {
    return IntStream.range(0, keyGroupCount).mapToObj(events::readVersionFloor).toList();
  }

  private void finishSnapshots() {
    stores.forEach(test -> test.store.finishSnapshot());
  }

  private TestStore selectStore() {
    return stores.get(random.nextInt(4) == 0 ? 1 : 0);
  }

  private TestStore getOther(TestStore test) {
    return stores.get(1 - stores.indexOf(test));
  }
}
