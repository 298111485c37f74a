package io.keyflow.worker.task;

import io.keyflow.operators.held.HeldEventDescription;
import io.keyflow.operators.held.HeldEvents;
import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Applies an operator's requests to the held keys of a keyed task. */
public final class HeldEventMessages {
  private static final int MAX_VALUE_LENGTH = 4096;

  private HeldEventMessages() {}

  public static List<HeldEvent> handleRequest(
      HeldEvents heldEvents, HeldEventsRequest request, int abandonedThreadCount) {
    switch (request.getAction()) {
      case ACTION_LIST -> {
        return heldEvents.listFailedItems(request.getAfterId(), request.getLimit()).stream()
            .map(HeldEventMessages::createMessage)
            .toList();
      }
      case ACTION_RETRY -> request.getIdsList().forEach(heldEvents::retryItem);
      case ACTION_REJECT ->
          request
              .getIdsList()
              .forEach(id -> heldEvents.rejectItem(id, request.getRejectsLaterFailures()));
      case ACTION_SCHEDULE_RETRY -> {
        // Otherwise the call may hang here too, and its return schedules the retry.
        if (abandonedThreadCount == 0) {
          request.getIdsList().forEach(heldEvents::scheduleAbandonedItem);
        }
      }
      case ACTION_FIND_ORIGINS -> {
        return findOrigins(heldEvents, new HashSet<>(request.getIdsList()));
      }
      case ACTION_COUNT_UNRESOLVED -> {
        return createCountMessages(heldEvents.countUnresolvedItems());
      }
      case UNRECOGNIZED -> {}
    }
    return List.of();
  }

  /** Returns a task's part of the response to {@code ACTION_COUNT_UNRESOLVED}. */
  public static List<HeldEvent> createCountMessages(long count) {
    return count > 0 ? List.of(HeldEvent.newBuilder().setHeldCount(count).build()) : List.of();
  }

  public static HeldEvent.Builder setValue(HeldEvent.Builder message, String value) {
    return message
        .setValue(value.substring(0, Math.min(value.length(), MAX_VALUE_LENGTH)))
        .setTruncated(value.length() > MAX_VALUE_LENGTH);
  }

  private static List<HeldEvent> findOrigins(HeldEvents heldEvents, Set<String> remainingIds) {
    List<HeldEvent> matches = new ArrayList<>();
    heldEvents.visitEventOrigins(
        (origin, offset) -> {
          String id = origin.partition() + ":" + offset;
          if (remainingIds.remove(id)) {
            matches.add(HeldEvent.newBuilder().setId(id).build());
          }
        },
        (_, _) -> {}); // An event that only awaits its asynchronous call is behind no failure.
    return matches;
  }

  private static HeldEvent createMessage(HeldEventDescription item) {
    HeldEvent.Builder message =
        HeldEvent.newBuilder()
            .setId(item.id())
            .setStage(item.stage())
            .setKey(item.key())
            .setCause(item.cause())
            .setFirstFailureMillis(item.firstFailureMillis())
            .setFailureCount(item.failureCount())
            .setHeldCount(item.heldCount());
    if (item.origin() != null) {
      message
          .setSource(item.origin().source())
          .setPartition(item.origin().partition())
          .setOffset(item.sourceOffset());
    }
    return setValue(message, item.valueJson()).build();
  }
}
