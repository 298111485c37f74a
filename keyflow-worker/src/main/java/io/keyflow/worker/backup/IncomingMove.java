package io.keyflow.worker.backup;

import io.keyflow.protocol.assignment.Move;
import io.keyflow.protocol.backup.OwnerItem;
import io.keyflow.protocol.backup.PlannedPromotion;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.state.CopyLoader;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The future owner's end of one {@link Move}. It is seeded as a backup is. No checkpoint lists its
 * copies, so it applies each block at once.
 *
 * <p>Thread ownership: the transfer thread.
 */
final class IncomingMove {
  /** Checks are counted, not timed, so that a pause of this process is not the sender's silence. */
  private static final int MAX_SILENT_CHECK_COUNT = 12;

  /** The seed of one large key group can take longer than the leader waits for progress. */
  private static final int BYTES_PER_PROGRESS_STEP = 8 << 20;

  private final Move move;
  private final HandoffStreams.Listener listener;
  private final Runnable progressListener;
  private final KeyGroupCopies copies;
  private final List<BitSet> keyGroupsByStage;
  private final BackupSession session;
  private @Nullable HolderConnection connection;
  private int copiedCount;
  private long maxUnappliedBytes;
  private int silentCheckCount;
  private boolean isClosed;

  IncomingMove(
      Move move,
      List<CopyLoader> loaders,
      HandoffStreams.Listener listener,
      Runnable progressListener) {
    this.move = move;
    this.listener = listener;
    this.progressListener = progressListener;
    copies = new KeyGroupCopies(loaders);
    keyGroupsByStage = copies.repeatForStages(move.keyGroups());
    session =
        new BackupSession(
            move.sender().getIncarnation(),
            copies,
            CheckpointId.NONE,
            copies.repeatForStages(new BitSet()));
  }

  /** Returns empty if the move has had a connection. */
  Optional<ConnectionHandler> acceptSender(Connection accepted) {
    if (connection != null || isClosed) {
      return Optional.empty();
    }
    var handler = new SenderConnection(accepted);
    connection = handler;
    handler.reportProgress();
    progressListener.run();
    return Optional.of(handler);
  }

  /** Returns the number of seeded key groups of all stages, plus steps within the largest seed. */
  long getCopiedCount() {
    return copiedCount + maxUnappliedBytes / BYTES_PER_PROGRESS_STEP;
  }

  /** A move of splits alone must also have its connection (H5). */
  boolean isSeeded() {
    return connection != null
        && copiedCount == keyGroupsByStage.size() * move.keyGroups().cardinality();
  }

  /** Call it once per {@link HandoffStreams#KEEPALIVE_INTERVAL}. */
  void checkSilence() {
    if (++silentCheckCount > MAX_SILENT_CHECK_COUNT) {
      failMove(
          (connection == null
                  ? "no connection was established within %d ms"
                  : "it has sent nothing for %d ms")
              .formatted(HandoffStreams.KEEPALIVE_INTERVAL.toMillis() * MAX_SILENT_CHECK_COUNT));
    }
  }

  void collectCopies(List<KeyGroupCopies> result) {
    result.add(copies);
  }

  void close() {
    isClosed = true;
    session.close();
    if (connection != null) {
      connection.close();
    }
  }

  private void failMove(String cause) {
    if (!isClosed) {
      listener.onFailure(
          move.sender().getIncarnation(),
          "The transfer from worker '%s' failed: %s".formatted(move.sender().getName(), cause));
      close();
    }
  }

  private void applyBlocks() throws IOException {
    session.applyBlocksUpTo(CheckpointId.MAX);
    if (session.isEnded() && !isClosed) {
      throw new IOException("A state block is corrupt");
    }
    long previousCount = getCopiedCount();
    copiedCount = Math.max(copiedCount, copies.countCopies());
    maxUnappliedBytes = Math.max(maxUnappliedBytes, session.sumUnappliedBytes());
    if (getCopiedCount() > previousCount) {
      progressListener.run();
    }
  }

  private final class SenderConnection extends HolderConnection {
    SenderConnection(Connection accepted) {
      super(accepted);
    }

    @Override
    void addItem(OwnerItem item) throws IOException {
      if (item.hasPromotion()) {
        applyBlocks();
        if (!copies.containsAll(keyGroupsByStage)) {
          throw new IOException("The promotion precedes the seed of a key group");
        }
        session
            .getGapDetector()
            .checkCopies(keyGroupsByStage, item.getPromotion().getDeltaIdSumsList());
        // The item aliases its frame, which is released before the listener reads it.
        PlannedPromotion promotion = PlannedPromotion.parseFrom(item.getPromotion().toByteArray());
        listener.onPromoted(
            new PromotedCopies(copies.takeCopies(keyGroupsByStage), List.of()), promotion);
      } else if (item.hasReleased()) {
        listener.onReleased(move.keyGroups());
        IncomingMove.this.close();
      } else {
        session.addItem(item);
      }
    }

    @Override
    void finishFrame() throws IOException {
      silentCheckCount = 0;
      applyBlocks();
    }

    @Override
    public void onClosed(String cause) {
      failMove(cause);
    }
  }
}
