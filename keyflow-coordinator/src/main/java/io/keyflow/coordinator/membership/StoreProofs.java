package io.keyflow.coordinator.membership;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.coordinator.leader.BlockingCaller;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.StoreProofCommand;
import io.keyflow.protocol.control.StoreProofStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Has each new worker write a probe object, and accepts the worker once this leader finds that
 * object in its own store (N2). Equal URIs would prove nothing, because a share can be unmounted
 * and two S3 endpoints can have the same bucket. Confined to the control thread.
 */
final class StoreProofs {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

  /** How long an unfinished proof delays the start of the job. */
  private static final Duration PROOF_TIMEOUT = Duration.ofSeconds(10);

  private static final class Proof {
    final long startNanos;
    long nextRequestNanos;
    long nextLookupNanos;
    boolean isObjectMissing;

    Proof(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  private final LeaderContext context;
  private final CheckpointStore store;
  private final BlockingCaller lookupCaller;
  private final BlockingCaller deletionCaller;
  private final Map<WorkerSession, Proof> proofs = new LinkedHashMap<>();

  /** Includes suspected workers. One that returns would report a deleted probe as written. */
  private final Set<WorkerSession> probeOwners = new HashSet<>();

  private boolean hasObsoleteProbes;

  StoreProofs(LeaderContext context) {
    this.context = context;
    this.store = context.getStore();
    this.lookupCaller = new BlockingCaller(context);
    this.deletionCaller = new BlockingCaller(context);
  }

  static boolean isProven(WorkerSession worker) {
    return !worker.getReport().hasPendingStoreProof();
  }

  /** Returns whether a proof is likely to be accepted soon. */
  boolean isInProgress() {
    return proofs.entrySet().stream()
        .anyMatch(entry -> describeFailure(entry.getKey(), entry.getValue()).isEmpty());
  }

  void advance(List<WorkerSession> standbys, Predicate<WorkerSession> hasSession) {
    if (!context.isStoreOwner()) {
      proofs.clear(); // The cluster must not write to the store (C8).
      return;
    }
    List<WorkerSession> unproven = standbys.stream().filter(worker -> !isProven(worker)).toList();
    proofs.keySet().retainAll(new HashSet<>(unproven));
    hasObsoleteProbes |=
        probeOwners.removeIf(worker -> isProven(worker) || !hasSession.test(worker));
    probeOwners.addAll(unproven);
    Map<WorkerSession, Proof> written = new LinkedHashMap<>();
    for (WorkerSession worker : unproven) {
      Proof proof = proofs.computeIfAbsent(worker, _ -> new Proof(context.getNowNanos()));
      if (context.getLoop().hasReached(proof.nextRequestNanos)) {
        proof.nextRequestNanos = context.getNowNanos() + RETRY_INTERVAL.toNanos();
        sendCommand(worker, false);
      }
      if (getStatus(worker).getWritten() && context.getLoop().hasReached(proof.nextLookupNanos)) {
        written.put(worker, proof);
      }
    }
    if (!written.isEmpty()) {
      lookupCaller.startCall(
          createListing(),
          names -> written.forEach((worker, proof) -> finishLookup(worker, proof, names)));
    }
    if (hasObsoleteProbes && deletionCaller.isIdle()) {
      deleteObsoleteProbes();
    }
  }

  void collectWaitReasons(List<WaitReason> reasons) {
    proofs.forEach(
        (worker, proof) ->
            describeFailure(worker, proof)
                .ifPresent(
                    failure ->
                        reasons.add(
                            new WaitReason(
                                WaitReason.Code.UNHEALTHY_WORKER,
                                worker.getName(),
                                "%s owns nothing until it has written to the coordinators' checkpoint store %s: %s"
                                    .formatted(
                                        worker.getName(),
                                        context.getLocation().getStore(),
                                        failure)))));
  }

  private Optional<String> describeFailure(WorkerSession worker, Proof proof) {
    if (!getStatus(worker).getError().isEmpty()) {
      return Optional.of(getStatus(worker).getError());
    }
    if (proof.isObjectMissing) {
      return Optional.of(
          "the object that it wrote is not there. Check its checkpoint.uri, its s3 settings and its mounts.");
    }
    return context.getLoop().hasElapsed(proof.startNanos, PROOF_TIMEOUT)
        ? Optional.of(
            lookupCaller.getFailure().map(Object::toString).orElse("the store has not replied."))
        : Optional.empty();
  }

  private void finishLookup(WorkerSession worker, Proof proof, Set<String> probeNames) {
    proof.nextLookupNanos = context.getNowNanos() + RETRY_INTERVAL.toNanos();
    proof.isObjectMissing = !probeNames.contains(getProbeName(worker));
    if (!proof.isObjectMissing) {
      sendCommand(worker, true);
    }
  }

  /**
   * What a failure leaves is deleted after the next proof. A worker rewrites a probe that it needs.
   */
  private void deleteObsoleteProbes() {
    hasObsoleteProbes = false;
    deletionCaller.startCall(
        createListing(),
        names -> {
          probeOwners.forEach(worker -> names.remove(getProbeName(worker)));
          deletionCaller.startCall(
              () -> {
                for (String name : names) {
                  store.deleteObject(name);
                }
                return names;
              },
              _ -> {});
        });
  }

  private Callable<Set<String>> createListing() {
    String prefix = ObjectNames.PROBE_PREFIX + context.getMetadata().getClusterId();
    return () ->
        store.listAllObjects(prefix).stream()
            .map(CheckpointStore.ObjectInfo::name)
            .collect(Collectors.toCollection(TreeSet::new));
  }

  private String getProbeName(WorkerSession worker) {
    return ObjectNames.getProbeName(context.getMetadata().getClusterId(), worker.getIncarnation());
  }

  private static StoreProofStatus getStatus(WorkerSession worker) {
    return worker.getReport().getPendingStoreProof();
  }

  private static void sendCommand(WorkerSession worker, boolean isAccepted) {
    worker.sendMessage(
        CoordinatorMessage.newBuilder()
            .setStoreProof(StoreProofCommand.newBuilder().setAccepted(isAccepted)));
  }
}
