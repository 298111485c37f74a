package io.keyflow.worker.dataflow;

import io.keyflow.operators.call.CallTimeoutException;
import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.worker.task.HeldEventHandler;
import io.keyflow.worker.task.OutputQuota;
import io.keyflow.worker.task.keyed.KeyedTask;
import io.keyflow.worker.task.source.SourceTask;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decides whether the failures of a warm-up are those of the job or of some events (J2). The state
 * is empty and the input can have bad records, so a job fails only if a call hangs, a class cannot
 * be linked, a source cannot be read, or a source or a stage fails for all of its input.
 */
final class WarmUpCheck {
  /** Fewer keys or records can all be bad input. */
  static final int MIN_FAILED_KEY_COUNT = 3;

  private static final int MIN_FAILED_RECORD_COUNT = 10;

  /** A held event has its cause as text. */
  private static final List<String> DEFECT_NAMES =
      Stream.of(
              CallTimeoutException.class,
              AbstractMethodError.class,
              ExceptionInInitializerError.class,
              IllegalAccessError.class,
              IncompatibleClassChangeError.class,
              LinkageError.class,
              NoClassDefFoundError.class,
              NoSuchFieldError.class,
              NoSuchMethodError.class,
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

  /** Returns why the job must not run, if it must not. */
  static CompletableFuture<Optional<String>> checkCalls(Tasks tasks, OutputQuota output) {
    CompletableFuture<Optional<String>> result =
        CompletableFuture.completedFuture(findInputFailure(tasks.listSourceTasks(), output));
    for (List<SourceTask<?>> source : tasks.sources()) {
      String subject = "Source '%s'".formatted(source.getFirst().getDefinition().node().name());
      long recordCount = countRecords(source);
      result =
          addCheck(
              result,
              source,
              failed ->
                  findFailure(
                      subject,
                      failed,
                      sumHeldCounts(failed) >= Math.max(MIN_FAILED_RECORD_COUNT, recordCount)));
    }
    for (List<KeyedTask<?>> stage : tasks.stages()) {
      String subject = "Stage '%s'".formatted(stage.getFirst().getDefinition().stage().name());
      // Counted before the failures, which therefore include those of all these records.
      long recordCount =
          stage.stream().mapToLong(task -> task.getStatistics().getRecordCount()).sum();
      result =
          addCheck(
              result,
              stage,
              failed ->
                  findFailure(
                      subject,
                      failed,
                      failed.size() >= MIN_FAILED_KEY_COUNT
                          && sumHeldCounts(failed) >= recordCount));
    }
    return result;
  }

  private static Optional<String> findInputFailure(
      List<SourceTask<?>> sources, OutputQuota output) {
    long recordCount = countRecords(sources);
    if (output.getTotalRejectedRecordCount() >= Math.max(MIN_FAILED_RECORD_COUNT, recordCount)) {
      return Optional.of("The job has rejected all of %d recent records.".formatted(recordCount));
    }
    return sources.stream()
        .flatMap(task -> task.getStatus().getWaitCondition(false).stream())
        .filter(condition -> condition.getKind() == WaitCondition.Kind.KIND_SOURCE_UNAVAILABLE)
        .map(WaitCondition::getMessage)
        .findFirst();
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

  private static Optional<String> findFailure(
      String subject, List<HeldEvent> failed, boolean hasFailedForAll) {
    if (hasFailedForAll) {
      return Optional.of(
          "%s fails for all recent input: %s".formatted(subject, failed.getFirst().getCause()));
    }
    return failed.stream()
        .map(HeldEvent::getCause)
        .filter(cause -> DEFECT_NAMES.stream().anyMatch(cause::contains))
        .findFirst()
        .map(cause -> "%s fails: %s".formatted(subject, cause));
  }

  private static long countRecords(List<SourceTask<?>> sources) {
    return sources.stream().mapToLong(task -> task.getStatus().getRecordCount()).sum();
  }

  private static long sumHeldCounts(List<HeldEvent> failed) {
    return failed.stream().mapToLong(HeldEvent::getHeldCount).sum();
  }
}
