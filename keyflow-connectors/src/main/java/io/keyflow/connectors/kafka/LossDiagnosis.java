package io.keyflow.connectors.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.PositionVerifier.Repair;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.connectors.kafka.KafkaPositionVerifier.Verdict;
import io.keyflow.connectors.kafka.PartitionState.Validation;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Runs a {@link PositionVerifier} in the background for each partition whose validation has failed,
 * and then reports the loss or resumes the partition. A loss is verified again periodically,
 * because its range can grow and the original log can return.
 *
 * <p>Thread ownership: confined to the reader's thread. The verifiers run on one other thread.
 */
final class LossDiagnosis implements AutoCloseable {
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(200);
  private static final long LOSS_RECHECK_NANOS = SECONDS.toNanos(10);
  private static final String POSITION_ADVICE =
      ". If it is a copy, give its offsets with `keyflow restore --positions FILE`. If it has only new records, run `keyflow restore --source NAME --positions-at earliest`.";

  private final Supplier<KafkaPositionVerifier> verifierFactory;
  private final ExecutorService executor;
  private final Map<PartitionState, Future<Verdict>> runningChecks = new HashMap<>();
  private final Map<PartitionState, Long> nextCheckNanos = new HashMap<>();

  LossDiagnosis(String topicName, Supplier<KafkaPositionVerifier> verifierFactory) {
    this.verifierFactory = verifierFactory;
    executor =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("kafka-diagnosis-" + topicName).daemon().factory());
  }

  /** Starts the checks that are due, and applies the finished ones. Does not block. */
  void updatePartitions(List<PartitionState> partitions) {
    for (PartitionState partition : partitions) {
      if (partition.getValidation() != Validation.DIAGNOSIS) {
        continue;
      }
      Future<Verdict> check = runningChecks.get(partition);
      long nowNanos = System.nanoTime();
      if (check == null && nowNanos - nextCheckNanos.getOrDefault(partition, nowNanos) >= 0) {
        ResumePosition position = partition.getResumePosition();
        int leaderEpoch = partition.getReplicas().getLeaderEpoch().orElse(-1);
        runningChecks.put(partition, executor.submit(() -> verifyPosition(position, leaderEpoch)));
      } else if (check != null && check.isDone()) {
        runningChecks.remove(partition);
        applyResult(partition, check);
        nextCheckNanos.put(
            partition,
            nowNanos + (partition.getHealth().hasLostInput() ? LOSS_RECHECK_NANOS : RETRY_NANOS));
      }
    }
  }

  void cancelChecks() {
    runningChecks.values().forEach(check -> check.cancel(true));
    runningChecks.clear();
    nextCheckNanos.clear();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private Verdict verifyPosition(ResumePosition position, int leaderEpoch) throws IOException {
    try (KafkaPositionVerifier verifier = verifierFactory.get()) {
      return verifier.diagnosePosition(position, leaderEpoch);
    }
  }

  private static void applyResult(PartitionState partition, Future<Verdict> check) {
    PartitionHealth health = partition.getHealth();
    if (check.state() != Future.State.SUCCESS) {
      health.recordDelay(String.valueOf(check.exceptionNow().getMessage()));
    } else if (check.resultNow().repair().isPresent()) {
      Repair repair = check.resultNow().repair().get();
      health.recordLostInput(
          new SplitUnavailableException(
              "Cannot read Kafka partition %s from offset %d: %s%s"
                  .formatted(
                      partition.getPartition(),
                      partition.getPosition(),
                      repair.description(),
                      repair.requiresPosition() ? POSITION_ADVICE : "")));
    } else if (!health.hasLostInput()
        || partition.getPosition() == 0
        || !partition.getFingerprint().isEmpty()) {
      // Without a fingerprint, a truncated log that has grown again would look like the original.
      partition.resolveStart(check.resultNow().startOffset());
      boolean isPresentLeader =
          check.resultNow().leaderEpoch() == partition.getReplicas().getLeaderEpoch().orElse(-1);
      partition.setValidation(isPresentLeader ? Validation.VERIFIED : Validation.RECORD);
    }
  }
}
