package io.keyflow.worker.dataflow;

import io.keyflow.operators.call.CallGuard;
import io.keyflow.operators.call.CallTimeoutException;
import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.worker.task.HeldEventHandler;
import io.keyflow.worker.task.MailboxTask;
import io.keyflow.worker.task.OutputQuota;
import io.keyflow.worker.task.keyed.KeyedTask;
import io.keyflow.worker.task.source.SourceStatus;
import io.keyflow.worker.task.source.SourceTask;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decides whether the failures of a warm-up are those of the job or of some events (J2). The state
 * is empty and the input can have bad records, so a job fails only if a call hangs, the heap is
 * exhausted, a class cannot be linked, a source cannot be read, or a source or a stage fails for
 * nearly all of its input.
 */
final class WarmUpCheck {
  /** Fewer keys or records can all be bad input. */
  static final int MIN_FAILED_KEY_COUNT = 3;

  private static final int MIN_FAILED_RECORD_COUNT = 10;

  /** Some records have been read and not processed yet. */
  private static final double MAX_FAILED_RECORD_SHARE = 0.9;

  /** A held event has its cause as text. */
  private static final List<String> FATAL_ERROR_NAMES =
      Stream.of(
              AbstractMethodError.class,
              ExceptionInInitializerError.class,
              IllegalAccessError.class,
              IncompatibleClassChangeError.class,
              LinkageError.class,
              NoClassDefFoundError.class,
              NoSuchFieldError.class,
              NoSuchMethodError.class,
              OutOfMemoryError.class,
              UnsatisfiedLinkError.class,
              UnsupportedClassVersionError.class,
              VerifyError.class)
          .map(Class::getName)
          .toList();

  private static final HeldEventsRequest LIST_REQUEST =
      HeldEventsRequest.newBuilder()
          .setAction(HeldEventsRequest.Action.ACTION_LIST)
          .setLimit(Integer.MAX_VALUE)
          .build();

  private WarmUpCheck() {}

  /**
   * Returns why the job must not run, if it must not, once each task has ended its present call.
   */
  static CompletableFuture<Optional<String>> checkCalls(Tasks tasks, OutputQuota output) {
    CompletableFuture<Optional<String>> result =
        CompletableFuture.completedFuture(Optional.empty());
    for (List<SourceTask<?>> source : tasks.sources()) {
      result = addCheck(result, source, failed -> checkSource(source, failed));
    }
    for (List<KeyedTask<?>> stage : tasks.stages()) {
      // Counted before the failures, which therefore include those of all these records.
      long recordCount =
          stage.stream().mapToLong(task -> task.getStatistics().getRecordCount()).sum();
      result = addCheck(result, stage, failed -> checkStage(stage, recordCount, failed));
    }
    return result.thenApply(failure -> failure.or(() -> checkRejections(tasks, output)));
  }

  /** Describes a timeout or a fatal error so far, without waiting for a task. */
  static Optional<String> findEarlyFailure(Tasks tasks) {
    for (KeyedTask<?> task : tasks.listKeyedTasks()) {
      task.refreshStatistics();
      Optional<String> failure =
          describeFailure(
              "Stage '%s'".formatted(task.getDefinition().stage().name()),
              List.of(task.getStatistics().getHeldSummary().example()),
              false);
      if (failure.isPresent()) {
        return failure;
      }
    }
    return Stream.concat(
            tasks.listSourceTasks().stream()
                .flatMap(
                    task -> describeFatalCall("Source", task.getDefinition().node().name(), task)),
            tasks.listKeyedTasks().stream()
                .flatMap(
                    task -> describeFatalCall("Stage", task.getDefinition().stage().name(), task)))
        .findFirst();
  }

  private static Stream<String> describeFatalCall(String kind, String name, MailboxTask task) {
    CallGuard guard = task.getCallGuard();
    return Stream.concat(
            guard.findLatestTimeout().map(Throwable::getMessage).stream(),
            guard.findHeapExhaustion().map(Throwable::toString).stream())
        .map(cause -> "%s '%s' fails for recent input: %s".formatted(kind, name, cause));
  }

  private static CompletableFuture<Optional<String>> addCheck(
      CompletableFuture<Optional<String>> earlierResult,
      List<? extends HeldEventHandler> tasks,
      Function<List<HeldEvent>, Optional<String>> check) {
    CompletableFuture<List<HeldEvent>> failed = CompletableFuture.completedFuture(List.of());
    for (HeldEventHandler task : tasks) {
      failed =
          failed.thenCombine(
              task.submitHeldEventsRequest(LIST_REQUEST),
              (earlier, events) ->
                  Stream.concat(earlier.stream(), events.orElse(List.of()).stream()).toList());
    }
    return earlierResult.thenCombine(
        failed, (earlier, events) -> earlier.or(() -> check.apply(events)));
  }

  /** {@code blocking} has failed, and has not been retried and rejected yet. */
  private static Optional<String> checkSource(
      List<SourceTask<?>> source, List<HeldEvent> blocking) {
    List<SourceStatus> statuses = source.stream().map(SourceTask::getStatus).toList();
    long failureCount = statuses.stream().mapToLong(SourceStatus::getFailureCount).sum();
    List<String> causes =
        Stream.concat(
                statuses.stream().flatMap(status -> status.listFailureCauses().stream()),
                blocking.stream().map(HeldEvent::getCause))
            .toList();
    return describeFailure(
            "Source '%s'".formatted(source.getFirst().getDefinition().node().name()),
            causes,
            isMostOfTheInput(failureCount, countRecords(source) - sumHeldCounts(blocking)))
        .or(
            () ->
                statuses.stream()
                    .flatMap(status -> status.getWaitCondition(false).stream())
                    .filter(
                        condition ->
                            condition.getKind() == WaitCondition.Kind.KIND_SOURCE_UNAVAILABLE)
                    .map(WaitCondition::getMessage)
                    .findFirst());
  }

  private static Optional<String> checkStage(
      List<KeyedTask<?>> stage, long recordCount, List<HeldEvent> held) {
    return describeFailure(
        "Stage '%s'".formatted(stage.getFirst().getDefinition().stage().name()),
        held.stream().map(HeldEvent::getCause).toList(),
        held.size() >= MIN_FAILED_KEY_COUNT && sumHeldCounts(held) >= recordCount);
  }

  /** A decoder that expects another format rejects records without a failure. */
  private static Optional<String> checkRejections(Tasks tasks, OutputQuota output) {
    long rejectedCount = output.getTotalRejectedRecordCount();
    long recordCount = countRecords(tasks.listSourceTasks());
    return isMostOfTheInput(rejectedCount, recordCount)
        ? Optional.of(
            "The job has rejected %d of %d recent records.".formatted(rejectedCount, recordCount))
        : Optional.empty();
  }

  private static boolean isMostOfTheInput(long failedCount, long recordCount) {
    return failedCount >= Math.max(MIN_FAILED_RECORD_COUNT, MAX_FAILED_RECORD_SHARE * recordCount);
  }

  private static Optional<String> describeFailure(
      String subject, List<String> causes, boolean failsForItsInput) {
    return causes.stream()
        .filter(
            cause ->
                failsForItsInput
                    || cause.contains(CallTimeoutException.DESCRIPTION)
                    || FATAL_ERROR_NAMES.stream().anyMatch(cause::contains))
        .findFirst()
        .map(cause -> "%s fails for recent input: %s".formatted(subject, cause));
  }

  private static long countRecords(List<SourceTask<?>> sources) {
    return sources.stream().mapToLong(task -> task.getStatus().getRecordCount()).sum();
  }

  private static long sumHeldCounts(List<HeldEvent> failed) {
    return failed.stream().mapToLong(HeldEvent::getHeldCount).sum();
  }
}
