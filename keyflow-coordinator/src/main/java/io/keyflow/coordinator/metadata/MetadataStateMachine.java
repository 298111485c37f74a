package io.keyflow.coordinator.metadata;

import io.keyflow.coordinator.log.ReplicatedStateMachine;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.history.StoredHistory;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.MetadataCommand;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * Holds one coordinator's copy of the replicated state.
 *
 * <p>Thread ownership: the log is the only writer. Any thread may read the immutable current value.
 */
public final class MetadataStateMachine implements ReplicatedStateMachine {
  private final List<Consumer<ClusterMetadata>> listeners = new CopyOnWriteArrayList<>();
  private volatile ClusterMetadata metadata;
  private volatile StoredHistory history = StoredHistory.getDefaultInstance();

  public MetadataStateMachine() {
    this(ClusterMetadata.getDefaultInstance());
  }

  public MetadataStateMachine(ClusterMetadata initial) {
    metadata = initial;
  }

  public ClusterMetadata getMetadata() {
    return metadata;
  }

  /** Returns the recent load and incidents. Listeners are not called for their changes. */
  public StoredHistory getHistory() {
    return history;
  }

  @Override
  public String getClusterId() {
    return metadata.getClusterId();
  }

  @Override
  public CoordinatorConfiguration getConfiguration() {
    return metadata.getCoordinators();
  }

  @Override
  public int getFeatureLevel() {
    return getClusterId().isEmpty() ? 0 : FeatureLevels.getLevelNumber(metadata);
  }

  /** Calls {@code listener} on the log's thread after each change. It must not block. */
  public void addListener(Consumer<ClusterMetadata> listener) {
    listeners.add(listener);
  }

  @Override
  public void applyCommand(long entryTerm, byte[] command) {
    try {
      applyParsedCommand(entryTerm, LogEntries.decodeCommand(command));
    } catch (IOException e) {
      throw new IllegalStateException(
          "Cannot apply a committed command of term %d. %s".formatted(entryTerm, e.getMessage()),
          e);
    }
  }

  private void applyParsedCommand(long entryTerm, MetadataCommand parsed) throws IOException {
    if (parsed.getTerm() != entryTerm) {
      // A member that was elected again appended a decision from its earlier term.
      return;
    }
    if (metadata.getTerm() != entryTerm) {
      publishMetadata(metadata.toBuilder().setTerm(entryTerm).build());
    }
    if (parsed.hasRecordHistory()) {
      history = HistoryTransitions.applyUpdate(history, parsed.getRecordHistory());
    }
    Optional<ClusterMetadata> updated = MetadataTransitions.applyCommand(metadata, parsed);
    if (updated.isPresent()) {
      checkFeatureLevel(updated.get());
      publishMetadata(updated.get());
    }
  }

  @Override
  public byte[] createSnapshot() {
    ClusterMetadata current = metadata;
    ClusterMetadata.Builder snapshot = current.toBuilder();
    if (history.getSequence() > 0) {
      snapshot.setHistory(history);
    }
    return snapshot
        .setFormatVersion(FeatureLevels.getLevel(current).metadataFormat())
        .build()
        .toByteArray();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) throws IOException {
    ClusterMetadata restored = ClusterMetadata.parseFrom(snapshot);
    checkFeatureLevel(restored);
    LogEntries.checkFormatVersion("Metadata snapshot", restored.getFormatVersion());
    if (restored.getFormatVersion() < 3) {
      // Only the store's owner allocated IDs in these versions.
      restored =
          restored.toBuilder().setLastUploadCheckpointId(restored.getLastCheckpointId()).build();
    }
    history = restored.getHistory();
    publishMetadata(restored.toBuilder().clearFormatVersion().clearHistory().build());
  }

  /** A lower level is no reason to stop, because a later entry can raise it. */
  private static void checkFeatureLevel(ClusterMetadata updated) throws IOException {
    int level = FeatureLevels.getLevelNumber(updated);
    if (level > FeatureLevels.getHighestLevel().number()) {
      throw new IOException(
          FeatureLevels.findMismatch(FeatureLevels.getLocalVersion(), level).orElseThrow());
    }
  }

  private void publishMetadata(ClusterMetadata updated) {
    metadata = updated;
    listeners.forEach(listener -> listener.accept(updated));
  }
}
