package io.keyflow.worker.task.source;

import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.manifest.HeldRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a source task publishes about itself. Its thread writes, and any thread may read. */
public final class SourceStatus {
  private static final Logger LOG = LoggerFactory.getLogger(SourceStatus.class);
  private static final long FAILURE_LOG_INTERVAL_NANOS = 60_000_000_000L;

  private final String sourceName;
  private final AtomicLong recordCount = new AtomicLong();
  private final Map<Class<?>, Long> logNanosByFailureType = new HashMap<>();
  private final AtomicLong failureCount = new AtomicLong();
  private final Map<Class<?>, String> firstCausesByFailureType = new ConcurrentHashMap<>();
  private volatile @Nullable String recordFailure;
  private volatile @Nullable String eventTimeWaitCause;
  private volatile SourceLag lag = SourceLag.NONE;
  private volatile @Nullable Exception readFailure;
  private volatile long backlogReadNanos;

  SourceStatus(String sourceName) {
    this.sourceName = sourceName;
  }

  /** Returns the number of records read since the process started. */
  public long getRecordCount() {
    return recordCount.get();
  }

  /** Returns how often the job's code has failed when a record was retried. */
  public long getFailureCount() {
    return failureCount.get();
  }

  /** Describes the first of those failures of each type. */
  public List<String> listFailureCauses() {
    return firstCausesByFailureType.values().stream().sorted().toList();
  }

  public long getLagRecords() {
    return lag.recordCount();
  }

  public SourceLag getLag() {
    return lag;
  }

  /** Returns when the task last finished reading the input from before an epoch's start. */
  public long getBacklogReadNanos() {
    return backlogReadNanos;
  }

  /** {@code isCatchingUp} tells whether the worker refuses queries because of its lag. */
  public Optional<WaitCondition> getWaitCondition(boolean isCatchingUp) {
    Exception failure = readFailure;
    if (failure != null) {
      return Optional.of(
          WaitCondition.newBuilder()
              .setKind(
                  failure instanceof SplitUnavailableException
                      ? WaitCondition.Kind.KIND_SOURCE_DATA_LOST
                      : WaitCondition.Kind.KIND_SOURCE_UNAVAILABLE)
              .setMessage("Source '%s': %s".formatted(sourceName, failure.getMessage()))
              .build());
    }
    String message = recordFailure;
    if (message != null) {
      return Optional.of(
          WaitCondition.newBuilder()
              .setKind(WaitCondition.Kind.KIND_SOURCE_RECORD_FAILING)
              .setMessage(message)
              .build());
    }
    String waitCause = eventTimeWaitCause;
    if (waitCause != null && !isCatchingUp) {
      return Optional.of(
          WaitCondition.newBuilder()
              .setKind(WaitCondition.Kind.KIND_SOURCE_LAG)
              .setMessage("Source '%s': %s".formatted(sourceName, waitCause))
              .build());
    }
    return Optional.ofNullable(lag.blockingSplit())
        .filter(_ -> isCatchingUp)
        .map(
            split ->
                WaitCondition.newBuilder()
                    .setKind(WaitCondition.Kind.KIND_SOURCE_LAG)
                    .setMessage(
                        "Partition '%s' of source '%s' is at offset %d and must reach %d%s"
                            .formatted(
                                split.name(),
                                sourceName,
                                split.offset(),
                                split.targetOffset(),
                                split.mayLackTarget()
                                    ? ". If the source has lost those records, `keyflow restore --skip-missing-input` gives them up"
                                    : ""))
                    .build());
  }

  /** {@code message} describes a record that is held or that blocks its split, if there is one. */
  void setRecordFailure(@Nullable String message) {
    recordFailure = message;
  }

  /** Logs the stack trace of each type of failure at most once a minute. */
  void logFailure(SplitState split, long offset, Throwable failure, long nowNanos) {
    failureCount.incrementAndGet();
    firstCausesByFailureType.computeIfAbsent(
        failure.getClass(),
        _ -> RecordCopies.addFailure(HeldRecord.getDefaultInstance(), failure).getCause());
    Long previousNanos = logNanosByFailureType.get(failure.getClass());
    if (previousNanos == null || nowNanos - previousNanos >= FAILURE_LOG_INTERVAL_NANOS) {
      logNanosByFailureType.put(failure.getClass(), nowNanos);
      LOG.warn(
          "The job's code failed for source '{}', partition '{}', offset {}",
          sourceName,
          split.getName(),
          offset,
          failure);
    }
  }

  void setEventTimeWaitCause(@Nullable String cause) {
    eventTimeWaitCause = cause;
  }

  void addRecords(int count) {
    recordCount.addAndGet(count);
  }

  void setBacklogReadNanos(long timeNanos) {
    backlogReadNanos = timeNanos;
  }

  void setLag(SourceLag newLag) {
    lag = newLag;
  }

  boolean hasReadFailure() {
    return readFailure != null;
  }

  void setReadFailure(@Nullable Exception failure) {
    readFailure = failure;
  }
}
