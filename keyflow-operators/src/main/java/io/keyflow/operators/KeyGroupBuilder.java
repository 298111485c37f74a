package io.keyflow.operators;

import io.keyflow.operators.call.StateSlots;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.SnapshotRequest;
import io.keyflow.state.StateSnapshot;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.store.KeyedStore;
import io.keyflow.state.store.SegmentBuild;
import io.keyflow.state.store.StoreFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Builds one key group of one stage for a savepoint, without running the job. Its least recently
 * changed keys go to segments, as far as it exceeds a given size. Confined to one thread.
 */
public final class KeyGroupBuilder implements AutoCloseable {
  /** A larger segment would not fit a compaction's input. */
  private static final long MAX_OFFLOAD_BYTES = 16 << 20;

  /** Stores segments. */
  public interface SegmentSink {
    SegmentId createSegmentId();

    /** Returns once the segment is durable. */
    void writeSegment(SegmentId id, byte[] bytes) throws IOException;
  }

  private final KeyedStore store;
  private final int keyGroup;
  private final long maxHotBytes;
  private final SegmentSink segments;
  private final ImportedKey key;

  /** The size that the previous offload has left, which includes the keys that must stay hot. */
  private long remainingBytes;

  KeyGroupBuilder(
      StoreFactory stores, StateSlots slots, int keyGroup, long maxHotBytes, SegmentSink segments) {
    this.keyGroup = keyGroup;
    this.maxHotBytes = maxHotBytes;
    this.segments = segments;
    store = stores.createStore();
    store.adoptKeyGroup(stores.createDetachedKeyGroup(keyGroup));
    key = new ImportedKey(store.getTransaction(), slots);
  }

  /** Begins a key of this key group that has no state yet. It may write a segment first. */
  public ImportedKey beginKey(byte[] keyBytes) throws IOException {
    if (getStateBytes() - Math.max(remainingBytes, maxHotBytes) >= MAX_OFFLOAD_BYTES) {
      offloadKeys();
    }
    return continueKey(keyBytes);
  }

  /** Begins further writes to the latest key, or timers of any key. */
  public ImportedKey continueKey(byte[] keyBytes) {
    int hash = store.computeKeyHash(keyBytes, 0, keyBytes.length);
    store.beginTransaction(keyGroup, keyBytes, 0, keyBytes.length, hash, 0);
    return key;
  }

  /** Writes the last segments, and returns the key group's block. The caller must close it. */
  public StateSnapshot finishKeyGroup() throws IOException {
    offloadKeys();
    List<StateSnapshot> result = new ArrayList<>();
    store.startSnapshot(
        SnapshotRequest.withoutChanges(1, 0, SnapshotMode.FULL),
        snapshot -> result.add(snapshot.stored()));
    store.finishSnapshot();
    return result.getFirst();
  }

  /** Returns the memory that the key group takes on a worker. */
  public long getStateBytes() {
    return store.getStateBytes(keyGroup);
  }

  public List<SegmentUsage> listSegments() {
    return store.getColdKeys().listSegments();
  }

  @Override
  public void close() {
    store.close();
  }

  private void offloadKeys() throws IOException {
    long excessBytes = store.getColdKeys().getHotBytes(keyGroup) - maxHotBytes;
    if (excessBytes > 0) {
      SegmentBuild build = store.getColdKeys().beginSegment(segments.createSegmentId(), keyGroup);
      build.addOldestKeys(excessBytes, Long.MAX_VALUE);
      runSteps(build::continueCopy);
      byte[] bytes = build.finishCopy();
      if (bytes != null) {
        segments.writeSegment(build.getId(), bytes);
        runSteps(build::continueInstall);
      }
    }
    remainingBytes = getStateBytes();
  }

  private static void runSteps(BooleanSupplier step) {
    boolean hasMoreWork = true;
    while (hasMoreWork) {
      hasMoreWork = step.getAsBoolean();
    }
  }
}
