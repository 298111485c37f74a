package io.keyflow.worker.dataflow;

import io.keyflow.protocol.backup.TableVersions;
import io.keyflow.worker.shuffle.TableSynchronizer;

/** Presents the reference tables of the running job to the exchange, which outlives jobs. */
final class CurrentTables implements TableSynchronizer {
  /** {@code earlierChangeCount} keeps the change count rising across jobs. */
  private record Tables(TableSynchronizer tables, long earlierChangeCount) {}

  private volatile Tables current;

  CurrentTables(TableSynchronizer tables) {
    current = new Tables(tables, 0);
  }

  /** Call it before the first epoch of the job starts. */
  void setTables(TableSynchronizer tables) {
    current = new Tables(tables, getShuffleChangeCount() + 1);
  }

  @Override
  public long getShuffleChangeCount() {
    Tables present = current;
    return present.earlierChangeCount() + present.tables().getShuffleChangeCount();
  }

  @Override
  public TableVersions getShuffleVersions() {
    return current.tables().getShuffleVersions();
  }

  @Override
  public void addPeerVersions(TableVersions versions) {
    current.tables().addPeerVersions(versions);
  }

  @Override
  public long getRequirementNumber() {
    return current.tables().getRequirementNumber();
  }
}
