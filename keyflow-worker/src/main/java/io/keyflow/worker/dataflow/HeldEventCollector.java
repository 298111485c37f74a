package io.keyflow.worker.dataflow;

import io.keyflow.operators.held.HeldEvents;
import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.control.HeldEventsResponse;
import io.keyflow.protocol.control.HeldStatistics;
import io.keyflow.worker.task.HeldEventHandler;
import io.keyflow.worker.task.MailboxTask;
import io.keyflow.worker.task.keyed.KeyedTask;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Combines what a worker's tasks say about their held events. */
final class HeldEventCollector {
  private HeldEventCollector() {}

  /** Calls {@code receiver}, on any thread, if every task can answer. */
  static void submitRequest(
      Tasks tasks, HeldEventsRequest request, Consumer<HeldEventsResponse> receiver) {
    List<CompletableFuture<Optional<List<HeldEvent>>>> parts =
        listTasks(tasks)
            .filter(HeldEventHandler.class::isInstance)
            .map(task -> ((HeldEventHandler) task).submitHeldEventsRequest(request))
            .toList();
    var _ =
        CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
            .thenRun(
                () -> {
                  if (parts.stream().allMatch(part -> part.join().isPresent())) {
                    receiver.accept(
                        createResponse(
                            request,
                            parts.stream().flatMap(part -> part.join().orElseThrow().stream())));
                  }
                });
  }

  static HeldStatistics sumStatistics(Tasks tasks) {
    HeldStatistics.Builder sum =
        HeldStatistics.newBuilder()
            .setAbandonedThreadCount(
                listTasks(tasks).mapToInt(MailboxTask::getAbandonedThreadCount).sum());
    for (KeyedTask<?> task : tasks.listKeyedTasks()) {
      HeldEvents.Summary summary = task.getStatistics().getHeldSummary();
      sum.setKeyCount(sum.getKeyCount() + summary.keyCount())
          .setSizeBytes(sum.getSizeBytes() + summary.sizeBytes())
          .setExample(sum.getExample().isEmpty() ? summary.example() : sum.getExample())
          .addAllReturnedEventIds(summary.returnedItemIds())
          .setInputPaused(sum.getInputPaused() || task.isAtHeldLimit(summary.countedBytes()));
    }
    return sum.build();
  }

  private static Stream<MailboxTask> listTasks(Tasks tasks) {
    return Stream.concat(tasks.listSourceTasks().stream(), tasks.listKeyedTasks().stream());
  }

  private static HeldEventsResponse createResponse(
      HeldEventsRequest request, Stream<HeldEvent> events) {
    return HeldEventsResponse.newBuilder()
        .setRequestId(request.getRequestId())
        .addAllEvents(
            events
                .sorted(Comparator.comparing(HeldEvent::getId))
                .limit(request.getLimit())
                .toList())
        .build();
  }
}
