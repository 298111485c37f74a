package io.keyflow.worker.task;

import io.keyflow.operators.HeldEventDescription;
import io.keyflow.operators.HeldEvents;
import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import java.util.List;

/** Applies an operator's requests to the held keys of a keyed task. */
public final class HeldEventMessages {
  private static final int MAX_VALUE_LENGTH = 4096;

  private HeldEventMessages() {}

  public static List<HeldEvent> handleRequest(HeldEvents heldEvents, HeldEventsRequest request) {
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
      case UNRECOGNIZED -> {}
    }
    return List.of();
  }

  public static HeldEvent.Builder setValue(HeldEvent.Builder message, String value) {
    return message
        .setValue(value.substring(0, Math.min(value.length(), MAX_VALUE_LENGTH)))
        .setTruncated(value.length() > MAX_VALUE_LENGTH);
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
