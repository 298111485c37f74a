package io.keyflow.worker.backup;

import io.keyflow.protocol.assignment.Move;
import io.keyflow.protocol.backup.BackupRequest;
import io.keyflow.protocol.backup.OwnerItem;
import io.keyflow.protocol.backup.PlannedPromotion;
import io.keyflow.protocol.backup.TableVersions;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.state.CopyLoader;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * One worker's streams to its future owners, and from its previous owners, in one handoff. Each has
 * one connection, whose loss fails the handoff.
 *
 * <p>Thread ownership: any thread may call the public methods, which hand over to the transfer
 * thread.
 */
public final class HandoffStreams {
  /** Called on the transfer thread. */
  public interface Listener {
    /** Every incoming key group has a copy, which from now on follows its owner's changes (H5). */
    void onSeeded();

    /** One sender's key groups have their state as of the barrier. The listener takes them over. */
    void onPromoted(PromotedCopies copies, PlannedPromotion promotion);

    /** One sender has stopped answering for these key groups (H2). */
    void onReleased(BitSet keyGroups);

    /** A stream cannot finish. May be called more than once. */
    void onFailure(long peerIncarnation, String cause);
  }

  /** The two workers of a move may share no other connection that would reveal a partition. */
  static final Duration KEEPALIVE_INTERVAL = Duration.ofMillis(250);

  private final Scheduler scheduler;
  private final BackupSender sender;
  private final OwnershipEpoch epoch;
  private final Listener listener;
  private final Map<Move, BackupStream> outgoing = new LinkedHashMap<>();
  private final Map<Long, IncomingMove> incomingBySender = new LinkedHashMap<>();
  private volatile long copiedCount;
  private boolean isReleased;
  private boolean isClosed;

  HandoffStreams(
      Scheduler scheduler, BackupSender sender, OwnershipEpoch epoch, Listener listener) {
    this.scheduler = scheduler;
    this.sender = sender;
    this.epoch = epoch;
    this.listener = listener;
  }

  /** Returns a number that increases while incoming key groups are copied. */
  public long getCopiedCount() {
    return copiedCount;
  }

  /**
   * Promotes the future owners. Every task must have sent its changes of the barrier.
   *
   * @param input this worker's positions at the barrier, with its clocks by stage index
   */
  public void sendPromotions(InputPosition input, TableVersions tableVersions) {
    scheduler.execute(
        () ->
            outgoing.forEach(
                (move, stream) ->
                    stream.sendItem(
                        OwnerItem.newBuilder()
                            .setPromotion(
                                createPromotion(move, input).setTableVersions(tableVersions))
                            .build())));
  }

  /** Continues the backups that the promotions have named. Must precede the next barrier (M7). */
  public void inheritBackups(CheckpointId barrierId, List<BackupTarget> backups) {
    scheduler.execute(
        () -> {
          if (!incomingBySender.isEmpty()) {
            sender.inheritBackups(barrierId, backups);
          }
        });
  }

  /** Lets the new owners answer. This worker must have stopped answering for their key groups. */
  public void sendRelease() {
    scheduler.execute(
        () -> {
          isReleased = true;
          outgoing
              .values()
              .forEach(stream -> stream.sendItem(OwnerItem.newBuilder().setReleased(true).build()));
        });
  }

  /** Closes the connections, and frees the copies that have not been promoted. */
  public void close() {
    scheduler.execute(
        () -> {
          isClosed = true;
          outgoing.values().forEach(BackupStream::close);
          incomingBySender.values().forEach(IncomingMove::close);
          sender.leaveHandoff();
        });
  }

  OwnershipEpoch getEpoch() {
    return epoch;
  }

  void collectCopies(List<KeyGroupCopies> result) {
    incomingBySender.values().forEach(move -> move.collectCopies(result));
  }

  void startMoves(long incarnation, List<Move> moves, List<CopyLoader> loaders) {
    for (Move move : moves) {
      if (move.sender().getIncarnation() == incarnation) {
        outgoing.put(move, sender.createFutureOwnerStream(epoch, move, this::reportFailures));
      } else if (move.receiver().getIncarnation() == incarnation) {
        incomingBySender.put(
            move.sender().getIncarnation(),
            new IncomingMove(move, loaders, listener, this::reportProgress));
      }
    }
    sender.enterHandoff(List.copyOf(outgoing.values()));
    reportProgress();
    if (!outgoing.isEmpty() || !incomingBySender.isEmpty()) {
      checkConnections();
    }
  }

  /** Returns empty unless this handoff waits for the connection. */
  Optional<ConnectionHandler> acceptSender(Connection connection, BackupRequest request) {
    return Optional.ofNullable(incomingBySender.get(request.getOwnerIncarnation()))
        .filter(_ -> request.getHandoffEpoch() == epoch.value())
        .flatMap(move -> move.acceptSender(connection));
  }

  private PlannedPromotion.Builder createPromotion(Move move, InputPosition input) {
    PlannedPromotion.Builder promotion =
        PlannedPromotion.newBuilder()
            .addAllClocks(input.getWatermarksList())
            .addAllDeltaIdSums(sender.sumDeltaIds(move.keyGroups()));
    Set<SplitId> splits = new HashSet<>(move.splits());
    input.getSplitsList().stream()
        .filter(position -> splits.contains(position.getId()))
        .forEach(promotion.getInputBuilder()::addSplits);
    if (move.movesResubmissions()) {
      promotion.getInputBuilder().setResubmission(input.getResubmission());
    }
    sender.describeBackups(move.keyGroups()).stream()
        .filter(backup -> backup.getHolder().getIncarnation() != move.receiver().getIncarnation())
        .forEach(promotion::addBackups);
    return promotion;
  }

  private void checkConnections() {
    if (!isClosed) {
      outgoing.values().forEach(BackupStream::sendKeepalive);
      incomingBySender.forEach(
          (peer, move) -> {
            if (!sender.isPeerPaused(peer)) {
              move.checkSilence();
            }
          });
      sender.maintainLinks();
      scheduler.schedule(KEEPALIVE_INTERVAL, this::checkConnections);
    }
  }

  private void reportProgress() {
    copiedCount = incomingBySender.values().stream().mapToLong(IncomingMove::getCopiedCount).sum();
    if (incomingBySender.values().stream().allMatch(IncomingMove::isSeeded)) {
      listener.onSeeded();
    }
  }

  /** After the release, only the receiver can tell whether the handoff has failed. */
  private void reportFailures() {
    if (!isReleased) {
      outgoing.forEach(
          (move, stream) ->
              stream
                  .findFailureCause()
                  .ifPresent(
                      cause ->
                          listener.onFailure(
                              move.receiver().getIncarnation(),
                              "The transfer to worker '%s' failed: %s"
                                  .formatted(move.receiver().getName(), cause))));
    }
  }
}
