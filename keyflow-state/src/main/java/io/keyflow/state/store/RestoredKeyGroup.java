package io.keyflow.state.store;

import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.log.BlockLoader;
import io.keyflow.state.log.ChainSummary;
import io.keyflow.state.log.CopyDeltas;
import io.keyflow.state.table.KeyGroup;
import java.io.InputStream;
import java.util.List;

/** The {@link DetachedKeyGroup} that a {@link StoreFactory} creates and its stores adopt. */
final class RestoredKeyGroup implements DetachedKeyGroup {
  private final KeyGroup group;
  private StoreFactory factory;
  private ChainSummary chain = ChainSummary.EMPTY;
  private CopyDeltas copyDeltas = new CopyDeltas();
  private boolean ownsGroup = true;

  RestoredKeyGroup(StoreFactory factory, int keyGroup) {
    this.factory = factory;
    this.group = new KeyGroup(keyGroup, factory.getSchema());
  }

  @Override
  public int getKeyGroup() {
    return group.getId();
  }

  @Override
  public void applyBlock(long checkpointId, InputStream block, int sizeBytes) {
    BlockLoader loader = factory.takeLoader();
    boolean isSelfContained =
        loader.applyBlocks(checkpointId, new KeyGroup[] {getGroup()}, block, new int[] {sizeBytes});
    chain = chain.withBlock(checkpointId, isSelfContained, sizeBytes);
    copyDeltas = new CopyDeltas();
    factory.returnLoader(loader);
    Compaction.compactAfterLoad(group);
  }

  @Override
  public long getSizeBytes() {
    return ownsGroup ? group.getAllocatedBytes() : 0;
  }

  @Override
  public List<SegmentUsage> listSegments() {
    return ownsGroup ? group.listSegments() : List.of();
  }

  @Override
  public void close() {
    if (ownsGroup) {
      takeGroup().clear();
    }
  }

  /** Passes a key group of {@code factory}, or of one whose schema it extends, to that factory. */
  static RestoredKeyGroup resolveKeyGroup(DetachedKeyGroup detached, StoreFactory factory) {
    if (detached instanceof RestoredKeyGroup restored
        && factory.getSchema().extendsSchema(restored.group.getSchema())) {
      restored.factory = factory;
      restored.group.setSchema(factory.getSchema());
      return restored;
    }
    throw new IllegalArgumentException(
        "Key group %d was created by another factory".formatted(detached.getKeyGroup()));
  }

  void requireNewBase() {
    chain = ChainSummary.UNUSABLE;
  }

  CopyDeltas getCopyDeltas() {
    return copyDeltas;
  }

  ChainSummary getChain() {
    return chain;
  }

  KeyGroup getGroup() {
    if (!ownsGroup) {
      throw new IllegalStateException(
          "Key group %d is already adopted or closed".formatted(group.getId()));
    }
    return group;
  }

  /** Transfers the key group and its memory to the caller. */
  KeyGroup takeGroup() {
    KeyGroup result = getGroup();
    ownsGroup = false;
    return result;
  }
}
