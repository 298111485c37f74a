package io.keyflow.worker.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.HandoffPlan;
import io.keyflow.protocol.control.HandoffStatus;
import io.keyflow.protocol.control.HandoffStep;
import io.keyflow.protocol.control.TriggerCheckpoint;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.worker.dataflow.Dataflow;
import io.keyflow.worker.dataflow.DataflowPlan;
import io.keyflow.worker.dataflow.Handoff;
import io.keyflow.worker.shuffle.SavePlan;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This worker's part in one handoff. Its steps, each reported to the leader in heartbeats:
 *
 * <pre>
 * COPYING     → PREPARED     it has its copies, its peers, a lease and the probes' outcomes (H5)
 * PREPARED    → TRANSFERRING the leader sends the barrier. From here a failure fails the attempt
 * TRANSFERRING → TRANSFERRED its tasks continue with their new key groups and splits
 * TRANSFERRED → SWITCHED     the log has the new ownership. It stops answering, then releases (H2)
 * SWITCHED    → ANSWERING    every previous owner has released its key groups to this worker
 * </pre>
 *
 * The leader ends the handoff before TRANSFERRING, which cancels it, or after ANSWERING.
 *
 * <p>Thread ownership: the control thread.
 */
final class HandoffLifecycle implements Handoff.Listener {
  private final OwnershipEpoch epoch;
  private final AttemptLifecycle attempt;
  private final SourceProbes probes;
  private final Runnable statusListener;
  private final Consumer<AttemptFailure> failureHandler;
  private final Handoff handoff;
  private final BitSet outgoingKeyGroups;
  private final BitSet unreleasedKeyGroups;

  /** Those of which this worker gains or loses a split, until each has been probed. */
  private final Set<String> unprobedSources = new TreeSet<>();

  private final Set<String> unreachableSources = new TreeSet<>();
  private HandoffStep step = HandoffStep.HANDOFF_STEP_COPYING;
  private boolean hasCopies;

  /** Precedes the barrier (H5), and so every sender's measurement of its lag. */
  private long preparedNanos;

  /** Empty until the store has been probed, which only a handoff with a joining worker needs. */
  private Optional<Boolean> isStoreReachable;

  private @Nullable AttemptFailure failure;

  /** Starts the handoff from the current assignment to {@code target}. */
  HandoffLifecycle(
      HandoffPlan plan,
      Assignment target,
      AttemptLifecycle attempt,
      Dataflow dataflow,
      SourceProbes probes,
      Runnable statusListener,
      Consumer<AttemptFailure> failureHandler) {
    this.epoch = new OwnershipEpoch(plan.getEpoch());
    this.attempt = attempt;
    this.probes = probes;
    this.statusListener = statusListener;
    this.failureHandler = failureHandler;
    AttemptProgress progress = attempt.getProgress();
    WorkerAssignment before = findShare(progress.assignment, progress.incarnation);
    WorkerAssignment after = findShare(target, progress.incarnation);
    outgoingKeyGroups = subtractKeyGroups(before, after);
    unreleasedKeyGroups = subtractKeyGroups(after, before);
    addMovingSources(before.getSplitsList(), after.getSplitsList());
    addMovingSources(after.getSplitsList(), before.getSplitsList());
    // The workers whose key groups change show whether the store fails only for a joining worker.
    boolean probesStore =
        progress.workerIndex < 0
            || (!before.getKeyGroups().equals(after.getKeyGroups())
                && !AssignmentUpdates.indexByIncarnation(progress.assignment)
                    .keySet()
                    .containsAll(AssignmentUpdates.indexByIncarnation(target).keySet()));
    isStoreReachable = probesStore ? Optional.empty() : Optional.of(true);
    attempt.enterHandoff();
    handoff =
        dataflow.startHandoff(
            progress.assignment,
            new DataflowPlan(
                progress.attempt,
                epoch,
                target,
                new CheckpointId(plan.getDurableCheckpointId()),
                plan.getInput(),
                plan.getReadUpToMillis()),
            this);
  }

  OwnershipEpoch getEpoch() {
    return epoch;
  }

  /** Takes the step to PREPARED if its conditions hold, some of which no event announces. */
  void pollPreparation() {
    if (step == HandoffStep.HANDOFF_STEP_COPYING) {
      collectProbes();
      if (hasCopies
          && unprobedSources.isEmpty()
          && isStoreReachable.isPresent()
          && attempt.holdsLease()
          && failure == null) {
        preparedNanos = attempt.getElapsedNanos();
        advanceTo(HandoffStep.HANDOFF_STEP_PREPARED);
      }
    }
  }

  HandoffStatus createStatus() {
    return HandoffStatus.newBuilder()
        .setEpoch(epoch.value())
        .setStep(step)
        .setCopiedCount(handoff.getCopiedCount())
        .addAllUnreachableSources(unreachableSources)
        .setStoreUnreachable(!isStoreReachable.orElse(true))
        .setError(failure == null ? "" : failure.getMessage())
        .build();
  }

  /** Idempotent, because every leader sends the barrier's trigger (H3). */
  void sendBarrier(TriggerCheckpoint trigger) {
    if (step != HandoffStep.HANDOFF_STEP_PREPARED) {
      return;
    }
    advanceTo(HandoffStep.HANDOFF_STEP_TRANSFERRING);
    handoff.sendBarrier(new CheckpointId(trigger.getCheckpointId()), SavePlan.fromTrigger(trigger));
    if (failure != null) {
      failureHandler.accept(failure);
    }
  }

  void switchOwnership() {
    attempt.releaseKeyGroups(epoch, outgoingKeyGroups);
    handoff.releaseKeyGroups();
    advanceTo(HandoffStep.HANDOFF_STEP_SWITCHED);
    finishIfAnswering();
  }

  /** Cancels or completes the handoff, whichever the leader has done. */
  void close() {
    handoff.close();
    attempt.leaveHandoff();
  }

  @Override
  public void onCopied() {
    hasCopies = true;
    statusListener.run();
  }

  @Override
  public long computeLagMillis(long readUpToNanos) {
    return attempt.computeLagMillis(readUpToNanos);
  }

  @Override
  public void onSenderLag(long lagMillis) {
    attempt.limitRestoredReadUpTo(preparedNanos - MILLISECONDS.toNanos(lagMillis));
  }

  @Override
  public void onTransferred() {
    advanceTo(HandoffStep.HANDOFF_STEP_TRANSFERRED);
    attempt.setArrivingKeyGroups(unreleasedKeyGroups);
    statusListener.run();
  }

  /** It can precede {@link #switchOwnership}: the sender has seen the log entry. */
  @Override
  public void onReleased(BitSet keyGroups) {
    attempt.acquireKeyGroups(epoch, keyGroups);
    unreleasedKeyGroups.andNot(keyGroups);
    attempt.setArrivingKeyGroups(unreleasedKeyGroups);
    finishIfAnswering();
  }

  @Override
  public void onFailure(long peerIncarnation, String cause) {
    if (failure != null) {
      return;
    }
    failure =
        AttemptFailure.newBuilder()
            .setKind(AttemptFailure.Kind.KIND_CHANNEL)
            .setPeerIncarnation(peerIncarnation)
            .setMessage(cause)
            .build();
    if (step.getNumber() >= HandoffStep.HANDOFF_STEP_TRANSFERRING_VALUE) {
      failureHandler.accept(failure);
    }
    statusListener.run();
  }

  /** Each step follows only the one before it. */
  private void advanceTo(HandoffStep next) {
    if (next.getNumber() != step.getNumber() + 1) {
      throw new IllegalStateException(
          "Cannot enter %s in handoff %d: the step is %s, expected %s"
              .formatted(next, epoch.value(), step, HandoffStep.forNumber(next.getNumber() - 1)));
    }
    step = next;
  }

  private void finishIfAnswering() {
    if (step == HandoffStep.HANDOFF_STEP_SWITCHED && unreleasedKeyGroups.isEmpty()) {
      advanceTo(HandoffStep.HANDOFF_STEP_ANSWERING);
    }
    statusListener.run();
  }

  private void collectProbes() {
    boolean isJoining = attempt.getProgress().workerIndex < 0;
    isStoreReachable = isStoreReachable.or(() -> probes.findRecentStoreOutcome(isJoining));
    for (String source : List.copyOf(unprobedSources)) {
      probes
          .findRecentOutcome(source, isJoining)
          .ifPresent(
              isReachable -> {
                unprobedSources.remove(source);
                if (!isReachable) {
                  unreachableSources.add(source);
                }
              });
    }
  }

  private void addMovingSources(List<SplitId> splits, List<SplitId> keptSplits) {
    Set<SplitId> kept = new HashSet<>(keptSplits);
    splits.stream()
        .filter(split -> !kept.contains(split))
        .forEach(split -> unprobedSources.add(split.getSource()));
  }

  private static WorkerAssignment findShare(Assignment assignment, long incarnation) {
    int workerIndex = AssignmentUpdates.findWorkerIndex(assignment, incarnation);
    return workerIndex < 0
        ? WorkerAssignment.getDefaultInstance()
        : assignment.getWorkers(workerIndex);
  }

  private static BitSet subtractKeyGroups(WorkerAssignment first, WorkerAssignment second) {
    BitSet keyGroups = KeyGroupSets.decode(first.getKeyGroups());
    keyGroups.andNot(KeyGroupSets.decode(second.getKeyGroups()));
    return keyGroups;
  }
}
