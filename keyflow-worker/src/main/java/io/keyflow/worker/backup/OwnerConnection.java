package io.keyflow.worker.backup;

import io.keyflow.protocol.backup.OwnerItem;
import io.keyflow.runtime.transport.Connection;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A backup's connection from one owner. It passes the items to the current attempt's {@link
 * BackupSession}.
 *
 * <p>Thread ownership: the transfer thread.
 */
final class OwnerConnection extends HolderConnection {
  /** An owner that has given up a backup may be unable to say so. */
  private static final int MAX_SILENT_CHECKPOINT_COUNT = 20;

  private final BackupHolder holder;
  private final long owner;
  private @Nullable BackupSession session;
  private int silentCheckpointCount;

  OwnerConnection(BackupHolder holder, long owner, Connection connection) {
    super(connection);
    this.holder = holder;
    this.owner = owner;
  }

  long getOwner() {
    return owner;
  }

  @Override
  void finishFrame() {
    silentCheckpointCount = 0;
    holder.enforceMemoryLimit();
  }

  @Override
  public void onClosed(String cause) {
    close();
  }

  /** Call it once per completed checkpoint. */
  void checkSession() {
    if (++silentCheckpointCount > MAX_SILENT_CHECKPOINT_COUNT
        || (session != null && session.isEnded())) {
      close();
    }
  }

  /** Ignores the items until the next session starts. */
  void detachSession() {
    if (session != null) {
      session.end();
      session = null;
    }
  }

  /** The session keeps what it has confirmed. */
  @Override
  void close() {
    detachSession();
    holder.removeConnection(this);
    super.close();
  }

  @Override
  void addItem(OwnerItem item) throws IOException {
    if (item.hasSessionStart()) {
      detachSession();
      session = holder.startSession(owner, item.getSessionStart());
    } else if (session != null && item.hasInheritedCopies()) {
      holder.inheritCopies(session, item.getInheritedCopies());
    } else if (session != null) {
      try {
        session.addItem(item);
      } catch (GapDetector.GapException e) {
        holder.reportGap(owner, e);
        throw e;
      }
      if (item.hasCheckpointEnd()) {
        confirmCheckpoint(item.getCheckpointEnd().getCheckpointId());
      }
    }
  }
}
