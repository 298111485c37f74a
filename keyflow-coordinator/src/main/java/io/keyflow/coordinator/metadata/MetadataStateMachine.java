package io.keyflow.coordinator.metadata;

import io.keyflow.coordinator.log.ReplicatedStateMachine;
import io.keyflow.protocol.ProtocolVersions;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.MetadataCommand;
import java.io.IOException;
import java.util.List;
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

  public MetadataStateMachine() {
    this(ClusterMetadata.newBuilder().setFormatVersion(ProtocolVersions.METADATA_FORMAT).build());
  }

  public MetadataStateMachine(ClusterMetadata initial) {
    metadata = initial;
  }

  public ClusterMetadata getMetadata() {
    return metadata;
  }

  @Override
  public String getClusterId() {
    return metadata.getClusterId();
  }

  @Override
  public CoordinatorConfiguration getConfiguration() {
    return metadata.getCoordinators();
  }

  /** Calls {@code listener} on the log's thread after each change. It must not block. */
  public void addListener(Consumer<ClusterMetadata> listener) {
    listeners.add(listener);
  }

  @Override
  public void applyCommand(long entryTerm, byte[] command) {
    MetadataCommand parsed;
    try {
      parsed = LogEntries.decodeCommand(command);
    } catch (IOException e) {
      throw new IllegalStateException("Cannot parse a committed command of term " + entryTerm, e);
    }
    if (parsed.getTerm() != entryTerm) {
      // A member that was elected again appended a decision from its earlier term.
      return;
    }
    if (metadata.getTerm() != entryTerm) {
      publishMetadata(metadata.toBuilder().setTerm(entryTerm).build());
    }
    MetadataTransitions.applyCommand(metadata, parsed).ifPresent(this::publishMetadata);
  }

  @Override
  public byte[] createSnapshot() {
    return metadata.toByteArray();
  }

  @Override
  public void restoreSnapshot(byte[] snapshot) throws IOException {
    ClusterMetadata restored = ClusterMetadata.parseFrom(snapshot);
    LogEntries.checkFormatVersion("Metadata snapshot", restored.getFormatVersion());
    if (restored.getFormatVersion() < 3) {
      // Only the store's owner allocated IDs in these versions.
      restored =
          restored.toBuilder().setLastUploadCheckpointId(restored.getLastCheckpointId()).build();
    }
    publishMetadata(
        restored.toBuilder().setFormatVersion(ProtocolVersions.METADATA_FORMAT).build());
  }

  private void publishMetadata(ClusterMetadata updated) {
    metadata = updated;
    listeners.forEach(listener -> listener.accept(updated));
  }
}
