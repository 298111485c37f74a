package io.keyflow.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codecs;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.SnapshotRequest;
import io.keyflow.state.StateLayout;
import io.keyflow.state.StateSnapshot;
import io.keyflow.state.cold.ColdAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A store of strings with one state of each kind, and the block chains of its checkpoints. */
final class TestStore implements AutoCloseable {
  static final int VALUE = 0;
  static final int MAP = 1;
  static final int LIST = 2;
  static final int SECOND_MAP = 3;
  static final int MAX_LIST_LENGTH = 5;
  static final long TTL_MILLIS = 1000;
  static final StateLayout LAYOUT =
      new StateLayout(
          List.of(
              StateLayout.Slot.ofValue(),
              StateLayout.Slot.ofMap(),
              StateLayout.Slot.ofList(MAX_LIST_LENGTH),
              StateLayout.Slot.ofMap()),
          TTL_MILLIS);

  /** A copy of a snapshot block. */
  @SuppressWarnings("ArrayRecordComponent")
  record Block(long checkpointId, int keyGroup, boolean isSelfContained, byte[] bytes) {}

  StoreFactory factory;
  private final Map<String, Long> probeHints = new HashMap<>();
  KeyedStore store;
  TestSegments segments = new TestSegments();
  final int keyGroupCount;
  private final List<Block> completedBlocks = new ArrayList<>();
  private List<Block> pendingBlocks = List.of();
  private long lastCheckpointId;
  private long completedCheckpointId;

  TestStore(int keyGroupCount) {
    this(LAYOUT, keyGroupCount, Long.MAX_VALUE);
  }

  TestStore(StateLayout layout, int keyGroupCount, long minUndoLimitBytes) {
    this(layout, keyGroupCount, minUndoLimitBytes, StateLimits.DEFAULT);
  }

  TestStore(StateLayout layout, int keyGroupCount, long minUndoLimitBytes, StateLimits limits) {
    this.keyGroupCount = keyGroupCount;
    factory = new StoreFactory(layout, 42);
    store = new KeyedStore(factory, minUndoLimitBytes, limits);
    recoverState();
  }

  static StateLimits createLimits(int minSpillBytes) {
    return new StateLimits(
        StateLimits.DEFAULT.maxCallBytes(), StateLimits.DEFAULT.maxKeyGroupBytes(), minSpillBytes);
  }

  void takeOver(StateLayout layout) {
    factory = factory.createSuccessor(layout);
    store = factory.takeOver(store);
  }

  int getKeyGroup(String key) {
    return Math.floorMod(key.hashCode(), keyGroupCount);
  }

  /** Loads the key if it is cold. */
  KeyTransaction beginTransaction(String key) {
    byte[] bytes = key.getBytes(UTF_8);
    ColdAddress predicted =
        store
            .getColdKeys()
            .findColdKey(
                getKeyGroup(key),
                bytes,
                0,
                bytes.length,
                store.computeKeyHash(bytes, 0, bytes.length));
    ColdAddress address = beginWithoutLoad(key).getColdAddress();
    assertThat(address).isEqualTo(predicted);
    while (address != null) {
      assertThat(store.getColdKeys().hasColdKeys()).isTrue();
      assertThat(store.getColdKeys().loadKey(segments.readRecord(address))).isTrue();
      address = beginWithoutLoad(key).getColdAddress();
    }
    return store.getTransaction();
  }

  KeyTransaction beginWithoutLoad(String key) {
    byte[] bytes = key.getBytes(UTF_8);
    int keyHash = store.computeKeyHash(bytes, 0, bytes.length);
    // A batch applies several events after one prefetch, so use the hint from the key's last event.
    long outdatedHint = probeHints.getOrDefault(key, 0L);
    store.addPrefetchKey(getKeyGroup(key), keyHash);
    store.prefetchKeys();
    probeHints.put(key, store.getProbeHint(0));
    store.beginTransaction(getKeyGroup(key), bytes, 0, bytes.length, keyHash, outdatedHint);
    return store.getTransaction();
  }

  void updateKey(String key, Consumer<KeyTransaction> writes) {
    KeyTransaction transaction = beginTransaction(key);
    writes.accept(transaction);
    transaction.commit(0);
  }

  void addElement(String key, int slot, String element) {
    updateKey(key, transaction -> transaction.addElement(slot, Codecs.STRING, element));
  }

  KeyReader.Result readKey(KeyReader reader, String key, Runnable function) {
    byte[] bytes = key.getBytes(UTF_8);
    return runRead(
        reader, () -> reader.readKey(getKeyGroup(key), bytes, 0, bytes.length, function));
  }

  /** Repeats {@code read} with the key's record if it finds the key cold. */
  KeyReader.Result runRead(KeyReader reader, Supplier<KeyReader.Result> read) {
    KeyReader.Result result = read.get();
    while (result == KeyReader.Result.COLD) {
      for (ColdAddress address : reader.getMissingRecords().addresses()) {
        reader.addColdRecord(segments.readRecord(address));
      }
      result = read.get();
    }
    reader.clearColdRecords();
    return result;
  }

  void offloadAllKeys() {
    for (int keyGroup = 0; keyGroup < keyGroupCount; keyGroup++) {
      segments.offloadKeys(store, keyGroup, Long.MAX_VALUE);
    }
  }

  /** Starts a snapshot, which aborts the previous one unless that was completed. */
  void startSnapshot(SnapshotMode mode) {
    long checkpointId = ++lastCheckpointId;
    store.startSnapshot(
        SnapshotRequest.withoutChanges(checkpointId, completedCheckpointId, mode),
        snapshot -> pendingBlocks = takeBlocks(checkpointId, snapshot.stored()));
  }

  /** Passes a barrier that is only replicated, and returns its changes. */
  List<Block> passBarrier() {
    return passBarrier(SnapshotMode.NONE, new BitSet());
  }

  List<Block> passBarrier(SnapshotMode mode, BitSet seeds) {
    long checkpointId = ++lastCheckpointId;
    var changes = new ArrayList<Block>();
    store.startSnapshot(
        new SnapshotRequest(checkpointId, completedCheckpointId, mode, true, seeds),
        snapshot -> {
          changes.addAll(takeBlocks(checkpointId, snapshot.changes()));
          if (mode != SnapshotMode.NONE) {
            pendingBlocks = takeBlocks(checkpointId, snapshot.stored());
          }
        });
    store.finishSnapshot();
    return changes;
  }

  List<Block> takeSnapshot(SnapshotMode mode) {
    startSnapshot(mode);
    store.finishSnapshot();
    return pendingBlocks;
  }

  /** Completes the last snapshot's checkpoint; the store learns of it only if notified. */
  void completeCheckpoint(boolean notifiesStore) {
    store.finishSnapshot();
    for (Block block : pendingBlocks) {
      completedBlocks.removeIf(
          old -> block.isSelfContained() && old.keyGroup() == block.keyGroup());
      completedBlocks.add(block);
    }
    completedCheckpointId = lastCheckpointId;
    if (notifiesStore) {
      store.completeCheckpoint(completedCheckpointId);
    }
  }

  List<Block> runCheckpoint() {
    List<Block> blocks = takeSnapshot(SnapshotMode.INCREMENTAL);
    completeCheckpoint(true);
    return blocks;
  }

  /** Returns the blocks that a restore of the last completed checkpoint applies. */
  List<Block> getCompletedBlocks() {
    return List.copyOf(completedBlocks);
  }

  /** Returns to the last completed checkpoint, and returns true if that needed no restore. */
  boolean recoverState() {
    boolean isRolledBack = store.rollBack(completedCheckpointId, completedCheckpointId);
    for (int keyGroup = 0; keyGroup < keyGroupCount; keyGroup++) {
      if (!store.hasKeyGroup(keyGroup)) {
        restoreKeyGroup(keyGroup);
      }
    }
    return isRolledBack;
  }

  void restoreKeyGroup(int keyGroup) {
    store.adoptKeyGroup(applyBlocks(factory.createDetachedKeyGroup(keyGroup), completedBlocks));
  }

  void finishMaintenance(long nowMillis) {
    boolean hasMoreWork = true;
    while (hasMoreWork) {
      hasMoreWork = store.runMaintenance(nowMillis);
    }
  }

  @Override
  public void close() {
    store.close();
  }

  /** Copies the blocks of {@code snapshot}, and closes it. */
  static List<Block> takeBlocks(long checkpointId, StateSnapshot snapshot) {
    try (snapshot) {
      return snapshot.getBlocks().stream()
          .map(
              block ->
                  new Block(
                      checkpointId,
                      block.getKeyGroup(),
                      block.isSelfContained(),
                      block.toByteArray()))
          .toList();
    }
  }

  static DetachedKeyGroup applyBlocks(DetachedKeyGroup group, List<Block> blocks) {
    for (Block block : blocks) {
      if (block.keyGroup() == group.getKeyGroup()) {
        group.applyBlock(block.checkpointId(), block.bytes(), 0, block.bytes().length);
      }
    }
    return group;
  }

  static byte[] encodeMapKey(String mapKey) {
    var output = new ByteWriter();
    Codecs.STRING.encode(mapKey, output);
    return output.toByteArray();
  }

  static List<String> decodeStrings(ByteReader elements) {
    var strings = new ArrayList<String>();
    while (elements.hasRemaining()) {
      strings.add(Elements.decodeElement(elements, Codecs.STRING));
    }
    return strings;
  }

  static Map<String, String> decodeMap(ByteReader entries) {
    List<String> strings = decodeStrings(entries);
    var map = new TreeMap<String, String>();
    for (int index = 0; index < strings.size(); index += 2) {
      assertThat(map.put(strings.get(index), strings.get(index + 1))).isNull();
    }
    return map;
  }
}
