package io.keyflow.state.store;

import io.keyflow.state.CopyLoader;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.log.BlockLoader;
import io.keyflow.state.log.CopyDeltas;
import io.keyflow.state.log.DeltaRecorder;
import io.keyflow.state.memory.ResidentReserve;
import io.keyflow.state.table.KeyGroup;
import java.io.InputStream;
import java.util.List;

/**
 * Keeps each copy as a key group that a store can adopt in constant time. See
 * journal/backup-form.md for the alternative.
 */
final class LiveCopyLoader implements CopyLoader {
  private final StoreFactory factory;
  private final DeltaRecorder recorder;

  LiveCopyLoader(StoreFactory factory, DeltaRecorder recorder) {
    this.factory = factory;
    this.recorder = recorder;
  }

  DeltaRecorder getRecorder() {
    return recorder;
  }

  @Override
  public DetachedKeyGroup createCopy(int keyGroup) {
    RestoredKeyGroup copy = factory.createEmptyGroup(keyGroup);
    copy.requireNewBase();
    return copy;
  }

  @Override
  public void applyBlocks(
      long checkpointId, List<DetachedKeyGroup> copies, InputStream blocks, int[] sizesBytes) {
    var groups = new KeyGroup[copies.size()];
    var deltas = new CopyDeltas[groups.length];
    for (int index = 0; index < groups.length; index++) {
      RestoredKeyGroup copy = RestoredKeyGroup.resolveKeyGroup(copies.get(index), factory);
      groups[index] = copy.getGroup();
      deltas[index] = copy.getCopyDeltas();
    }
    BlockLoader loader = factory.takeLoader();
    recorder.recordBlocks(
        checkpointId,
        groups,
        deltas,
        blocks,
        sizesBytes,
        input -> loader.applyBlocks(checkpointId, groups, input, sizesBytes));
    factory.returnLoader(loader);
    for (KeyGroup group : groups) {
      Compaction.compactAfterLoad(group);
    }
  }

  @Override
  public long compactCopy(DetachedKeyGroup copy) {
    KeyGroup group = ((RestoredKeyGroup) copy).getGroup();
    return Compaction.exceedsBackgroundThreshold(group, /* isStoreBusy= */ false)
        ? Compaction.compactChunk(group)
        : 0;
  }

  @Override
  public long relocateCopy(DetachedKeyGroup copy) {
    KeyGroup group = ((RestoredKeyGroup) copy).getGroup();
    long relocationLimit = ResidentReserve.INSTANCE.getRelocationLimit();
    return relocationLimit == Long.MAX_VALUE ? 0 : group.relocateMemory(relocationLimit);
  }

  @Override
  public void releaseDeltasUpTo(long checkpointId) {
    recorder.releaseDeltasUpTo(checkpointId);
  }
}
