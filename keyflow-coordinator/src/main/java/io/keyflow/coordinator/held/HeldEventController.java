package io.keyflow.coordinator.held;

import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.operation.OperationException;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.control.HeldEventsResponse;
import io.keyflow.protocol.control.HeldStatistics;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.metadata.Handoff;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Passes an operator's request about held events to every member, and reports held keys.
 *
 * <p>Thread ownership: confined to the control thread.
 */
public final class HeldEventController implements LeaderComponent {
  private static final Duration RESEND_INTERVAL = Duration.ofSeconds(1);

  /** Exceeds the default time for which a call that does not return stops a task. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(20);

  private static final class PendingRequest {
    final HeldEventsRequest request;
    final long startNanos;
    final CompletableFuture<List<HeldEvent>> result = new CompletableFuture<>();
    final Set<Long> answeredIncarnations = new HashSet<>();
    final TreeMap<String, HeldEvent> eventsById = new TreeMap<>();
    long nextSendNanos;
    long epoch;

    PendingRequest(HeldEventsRequest request, long startNanos) {
      this.request = request;
      this.startNanos = startNanos;
      nextSendNanos = startNanos;
    }
  }

  private record ReturnedCalls(AttemptId attempt, List<String> eventIds) {}

  private final LeaderContext context;
  private final Membership membership;
  private final Map<Long, PendingRequest> requestsById = new TreeMap<>();
  private final Map<WorkerSession, ReturnedCalls> forwardedCalls = new HashMap<>();

  public HeldEventController(LeaderContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
  }

  /**
   * Completes, with the listed events in order, once every member of the current attempt has
   * executed {@code request}. Its effect is lost in a rollback unless a checkpoint has followed.
   */
  public CompletableFuture<List<HeldEvent>> submitRequest(HeldEventsRequest request) {
    long requestId = context.getEnvironment().getRandom().nextLong();
    var pending =
        new PendingRequest(
            request.toBuilder()
                .setRequestId(requestId)
                .setAttempt(context.getAttemptNumber().value())
                .build(),
            context.getNowNanos());
    requestsById.put(requestId, pending);
    context.getLoop().requestStep();
    return pending.result;
  }

  public void recordResponse(WorkerSession worker, HeldEventsResponse response) {
    PendingRequest pending = requestsById.get(response.getRequestId());
    if (pending != null && pending.answeredIncarnations.add(worker.getIncarnation())) {
      for (HeldEvent event : response.getEventsList()) {
        pending.eventsById.merge(event.getId(), event, HeldEventController::mergeEvents);
      }
      while (pending.eventsById.size() > pending.request.getLimit()) {
        pending.eventsById.pollLastEntry();
      }
      context.getLoop().requestStep();
    }
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.MAINTAIN;
  }

  @Override
  public void advance() {
    forwardedCalls.keySet().removeIf(worker -> !membership.isMember(worker));
    membership.getMembers().forEach(this::forwardReturnedCalls);
    // Completing a future can add a request.
    for (PendingRequest pending : List.copyOf(requestsById.values())) {
      advanceRequest(pending);
      if (pending.result.isDone()) {
        requestsById.remove(pending.request.getRequestId());
      }
    }
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    List<HeldStatistics> holders = new ArrayList<>();
    for (WorkerSession member : membership.getMembers()) {
      HeldStatistics held = member.getStatistics().getHeld();
      if (held.getKeyCount() > 0) {
        holders.add(held);
      }
      if (held.getInputPaused()) {
        reasons.add(
            new WaitReason(
                WaitReason.Code.HELD_EVENTS_FULL, member.getName(), describeInputPause(held)));
      } else if (held.getAbandonedThreadCount() > 0) {
        reasons.add(
            new WaitReason(
                WaitReason.Code.THREADS_ABANDONED,
                member.getName(),
                "%d threads are still in calls that exceeded worker.function-timeout. Restart the worker to end them."
                    .formatted(held.getAbandonedThreadCount())));
      }
    }
    if (!holders.isEmpty()) {
      reasons.add(
          new WaitReason(
              WaitReason.Code.HELD_EVENTS,
              "Keys with held events: %d, such as %s. Fix the cause, or see `keyflow rejected list --kind held`."
                  .formatted(
                      holders.stream().mapToLong(HeldStatistics::getKeyCount).sum(),
                      holders.stream()
                          .map(HeldStatistics::getExample)
                          .filter(example -> !example.isEmpty())
                          .findFirst()
                          .orElse("one whose events are being applied"))));
    }
  }

  private static String describeInputPause(HeldStatistics held) {
    String advice =
        held.getKeyCount() == 0
            ? "It resumes as asynchronous calls complete."
            : "Fix the job or its service, or run `keyflow rejected set-aside --kind held`.";
    return held.getAbandonedThreadCount() == 0
        ? "Input is paused, because a task has reached worker.held-events-size. The worker holds %d bytes. %s"
            .formatted(held.getSizeBytes(), advice)
        : "Input is paused, because a task has reached worker.held-events-size or its limit of threads that do not return. The worker holds %d bytes and has %d such threads, which only its restart ends. %s"
            .formatted(held.getSizeBytes(), held.getAbandonedThreadCount(), advice);
  }

  /**
   * Has the keys' present owners retry them. A rollback can undo that, so each attempt repeats it.
   */
  private void forwardReturnedCalls(WorkerSession member) {
    List<String> eventIds = member.getStatistics().getHeld().getReturnedEventIdsList();
    if (eventIds.isEmpty()) {
      return;
    }
    var calls = new ReturnedCalls(context.getAttemptNumber(), eventIds);
    if (!calls.equals(forwardedCalls.put(member, calls))) {
      HeldEventsRequest request =
          HeldEventsRequest.newBuilder()
              .setAction(HeldEventsRequest.Action.ACTION_SCHEDULE_RETRY)
              .addAllIds(eventIds)
              .build();
      var _ =
          submitRequest(request)
              .exceptionally(
                  _ -> {
                    forwardedCalls.remove(member, calls);
                    return List.of();
                  });
    }
  }

  private void advanceRequest(PendingRequest pending) {
    if (pending.epoch != context.getEpoch().value()) {
      // Keys may have moved to a worker that has answered.
      pending.epoch = context.getEpoch().value();
      pending.answeredIncarnations.clear();
      pending.nextSendNanos = context.getNowNanos();
    }
    // A new owner may have answered before the barrier, and the old one after it.
    boolean areKeysMoving =
        context.getMetadata().getHandoff().getPhase() == Handoff.Phase.PHASE_COMMITTED;
    List<WorkerSession> missing =
        membership.getMembers().stream()
            .filter(member -> !pending.answeredIncarnations.contains(member.getIncarnation()))
            .toList();
    if (pending.request.getAttempt() != context.getAttemptNumber().value()) {
      failRequest(pending, "a new attempt has started");
    } else if (membership.getMembers().isEmpty()) {
      failRequest(pending, "the job is stopped or has no workers");
    } else if (missing.isEmpty() && !areKeysMoving) {
      pending.result.complete(List.copyOf(pending.eventsById.values()));
    } else if (context.getLoop().hasElapsed(pending.startNanos, REQUEST_TIMEOUT)) {
      failRequest(
          pending,
          areKeysMoving
              ? "a handoff is moving key groups"
              : missing.getFirst().getName() + " has not answered");
    } else if (context.getLoop().hasReached(pending.nextSendNanos)) {
      pending.nextSendNanos = context.getNowNanos() + RESEND_INTERVAL.toNanos();
      missing.forEach(
          member ->
              member.sendMessage(
                  CoordinatorMessage.newBuilder().setHeldEventsRequest(pending.request)));
    }
  }

  /** Adds the counts of {@code ACTION_COUNT_UNRESOLVED}, which have no ID. */
  private static HeldEvent mergeEvents(HeldEvent previous, HeldEvent event) {
    return event.getId().isEmpty()
        ? event.toBuilder().setHeldCount(previous.getHeldCount() + event.getHeldCount()).build()
        : event;
  }

  private static void failRequest(PendingRequest pending, String cause) {
    pending.result.completeExceptionally(
        new OperationException(
            OperationException.Reason.REJECTED,
            "Cannot reach the held events: %s. Repeat the command once the job is running."
                .formatted(cause)));
  }
}
