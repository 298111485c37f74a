package io.keyflow.state.store;

import io.keyflow.state.CopyLoader;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.StateLayout;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.log.BlockLoader;
import io.keyflow.state.log.DeltaRecorder;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.TableSchema;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Creates the stores of one stage, and the detached key groups that they can adopt. Thread-safe.
 */
public final class StoreFactory {
  /** Key group IDs are below this number. */
  public static final int KEY_GROUP_LIMIT = 1 << 14;

  private static final long MIN_UNDO_LIMIT_BYTES = 64 << 20;

  private final TableSchema schema;
  private final Queue<BlockLoader> idleLoaders = new ConcurrentLinkedQueue<>();

  /** Creates a factory. {@code hashSeed} should be random; snapshots do not depend on it. */
  public StoreFactory(StateLayout layout, long hashSeed) {
    schema = new TableSchema(layout, hashSeed);
  }

  /** Creates a store without key groups. */
  public KeyedStore createStore() {
    return new KeyedStore(this, MIN_UNDO_LIMIT_BYTES, StateLimits.DEFAULT);
  }

  /** Creates the factory of a later job, with the same hash seed. */
  public StoreFactory createSuccessor(StateLayout layout) {
    return new StoreFactory(layout, schema.getHashSeed());
  }

  /**
   * Creates a store with the key groups, undo log, deltas and watches of {@code previous}, without
   * visiting any key (J3). Call it on the writer's thread. Afterwards, {@code previous} may only be
   * closed, which has no effect, and its readers own no key group.
   *
   * @param previous its layout must be one that this factory's extends
   */
  public KeyedStore takeOver(KeyedStore previous) {
    return new KeyedStore(this, previous);
  }

  /** Returns a loader that continues the copies and the kept deltas of {@code previous}. */
  public CopyLoader takeOver(CopyLoader previous) {
    return new LiveCopyLoader(this, ((LiveCopyLoader) previous).getRecorder());
  }

  public DetachedKeyGroup createDetachedKeyGroup(int keyGroup) {
    return createEmptyGroup(keyGroup);
  }

  public CopyLoader createCopyLoader() {
    return new LiveCopyLoader(this, new DeltaRecorder());
  }

  /**
   * Like {@link #visitContents(DetachedKeyGroup, Function, Consumer, Consumer, Consumer)}, for a
   * key group without cold keys.
   */
  public void visitContents(
      DetachedKeyGroup keyGroup,
      Consumer<StoredKey> keyConsumer,
      Consumer<StoredTimer> timerConsumer,
      Consumer<StoredHeldEntry> heldConsumer) {
    visitContents(
        keyGroup,
        segment -> {
          throw new IllegalArgumentException(
              "Key group %d needs segment %s".formatted(segment.keyGroup(), segment.id()));
        },
        keyConsumer,
        timerConsumer,
        heldConsumer);
  }

  /**
   * Passes on a copy of each key, timer and held entry of a detached key group of this factory.
   *
   * @param segmentReader returns the bytes of a whole segment. It is called once for each, and
   *     again for those with chunks of long lists
   * @throws io.keyflow.state.cold.CorruptSegmentException if they are damaged
   */
  public void visitContents(
      DetachedKeyGroup keyGroup,
      Function<SegmentUsage, byte[]> segmentReader,
      Consumer<StoredKey> keyConsumer,
      Consumer<StoredTimer> timerConsumer,
      Consumer<StoredHeldEntry> heldConsumer) {
    KeyGroup group = RestoredKeyGroup.resolveKeyGroup(keyGroup, this).getGroup();
    var lists = new ListPrefixExporter(group, segmentReader, keyConsumer);
    KeyGroupContents.visitContents(group, lists::addKey, timerConsumer, heldConsumer);
    KeyGroupContents.visitColdKeys(group, segmentReader, lists::addKey);
    lists.finishBatch();
  }

  /** Like {@link #visitContents}, but copies no key's state. */
  public void visitHeldEntries(DetachedKeyGroup keyGroup, Consumer<StoredHeldEntry> heldConsumer) {
    KeyGroup group = RestoredKeyGroup.resolveKeyGroup(keyGroup, this).getGroup();
    KeyGroupContents.visitContents(group, null, _ -> {}, heldConsumer);
  }

  /** Exercises the recovery paths for about a second, so that they are compiled when needed. */
  public void warmUpRecovery() {
    RecoveryWarmUp.runRounds(this);
  }

  RestoredKeyGroup createEmptyGroup(int keyGroup) {
    return new RestoredKeyGroup(this, Objects.checkIndex(keyGroup, KEY_GROUP_LIMIT));
  }

  TableSchema getSchema() {
    return schema;
  }

  BlockLoader takeLoader() {
    BlockLoader loader = idleLoaders.poll();
    return loader == null ? new BlockLoader(schema) : loader;
  }

  void returnLoader(BlockLoader loader) {
    idleLoaders.add(loader);
  }
}
