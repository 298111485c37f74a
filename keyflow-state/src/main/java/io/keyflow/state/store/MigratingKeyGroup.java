package io.keyflow.state.store;

import io.keyflow.api.evolution.StageMigration;
import io.keyflow.state.DetachedKeyGroup;
import java.io.InputStream;

/**
 * A detached key group whose blocks have an earlier layout. A delta counts bytes of that layout, so
 * the blocks are applied first and the result is converted when a store adopts it.
 */
final class MigratingKeyGroup implements DetachedKeyGroup {
  private final RestoredKeyGroup stored;
  private final RestoredKeyGroup converted;
  private final StageMigration migration;

  MigratingKeyGroup(RestoredKeyGroup stored, RestoredKeyGroup converted, StageMigration migration) {
    this.stored = stored;
    this.converted = converted;
    this.migration = migration;
    converted.markConverted();
  }

  @Override
  public int getKeyGroup() {
    return stored.getKeyGroup();
  }

  @Override
  public void applyBlock(long checkpointId, InputStream block, int sizeBytes) {
    stored.applyBlock(checkpointId, block, sizeBytes);
  }

  @Override
  public long getSizeBytes() {
    return stored.getSizeBytes() + converted.getSizeBytes();
  }

  @Override
  public void close() {
    stored.close();
    converted.close();
  }

  /** Frees the stored form and returns the converted one. */
  RestoredKeyGroup finishMigration() {
    KeyGroupConverter.convertKeyGroup(stored.getGroup(), converted.getGroup(), migration);
    stored.close();
    return converted;
  }
}
