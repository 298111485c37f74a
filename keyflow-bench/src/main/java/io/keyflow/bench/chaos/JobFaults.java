package io.keyflow.bench.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.bench.chaos.ChaosJob.Action;
import io.keyflow.bench.cluster.AdminView;
import io.keyflow.bench.cluster.KafkaTopic;
import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.bench.fault.FaultInjector;
import io.keyflow.bench.load.LoadTarget;
import io.keyflow.bench.load.RecordProducer;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.Polling;
import io.keyflow.client.KeyflowClient;
import io.keyflow.client.KeyflowException;
import io.keyflow.client.QueryTimeoutException;
import io.keyflow.coordinator.status.WaitReason;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.TopicConfig;

/**
 * The faults that input, queries or the code of {@link ChaosJob} cause. Each method returns when
 * the cluster has reacted as documented, and throws {@link CommandException} if it does not.
 */
record JobFaults(TestCluster cluster, CommandLoad commands, FaultInjector injector) {
  private static final int OVERSIZED_RECORD_BYTES = 64 << 20;
  private static final int BALLAST_KEYS_PER_BATCH = 22;
  private static final Duration BACKLOG_DURATION = Duration.ofMinutes(3);

  /** The key must get an error, while the other keys of its stage apply later commands. */
  void failKeyedFunction(Action action) throws IOException {
    String key = sendFaultyCommand(action);
    waitForReason(WaitReason.Code.HELD_EVENTS);
    waitForQueryError(ChaosJob.COUNT_VIEW, key, "held events");
    waitUntilHealthyKeysProgress();
  }

  /** The record must be held, so that the later records of its partition are applied. */
  void failStatelessFunction(Action action) throws IOException {
    var _ = sendFaultyCommand(action);
    waitForReason(WaitReason.Code.SOURCE_RECORD_FAILING);
    waitUntilHealthyKeysProgress();
  }

  /** The record compresses to under 1 MB, and must be rejected. */
  void sendOversizedRecord() {
    long rejectedCount = cluster.getAdmin().waitForLeader().rejectedRecordCount();
    String maxSize = Integer.toString(2 * OVERSIZED_RECORD_BYTES);
    LoadTarget target =
        cluster
            .createLoadTarget()
            .withProperties(
                Map.of(
                    ProducerConfig.MAX_REQUEST_SIZE_CONFIG, maxSize,
                    ProducerConfig.BUFFER_MEMORY_CONFIG, maxSize));
    try (var producer = new RecordProducer(target, 1, RecordProducer.Mode.LIVE)) {
      producer.sendRecord(0, "x".repeat(OVERSIZED_RECORD_BYTES).getBytes(UTF_8));
      producer.flushRecords();
    }
    cluster
        .getAdmin()
        .waitForStatus(
            "the rejection of an oversized record",
            status -> status.rejectedRecordCount() > rejectedCount);
  }

  void stallRead() throws IOException {
    String key = commands.createKey();
    commands.sendCommands(List.of(key), Action.STALL_VIEW, createFlagFile());
    waitForQueryError(ChaosJob.STALLED_VIEW, key, "query.view-timeout");
    waitForReason(WaitReason.Code.SLOW_VIEW);
  }

  /** No view runs for a key without state, so the key first gets a command. */
  void readOversizedValue() {
    waitUntilHealthyKeysProgress();
    waitForQueryError(
        ChaosJob.OVERSIZED_VIEW, CommandLoad.HEALTHY_KEYS.getFirst(), "query.max-read-size");
  }

  void waitUntilNewClientIsAnswered() {
    try (KeyflowClient client = commands.createClient()) {
      var _ =
          client
              .getRawView(ChaosJob.COUNT_VIEW)
              .getAll(CommandLoad.HEALTHY_KEYS, AdminView.WAIT_TIMEOUT);
    } catch (KeyflowException exception) {
      throw new CommandException(
          "A new client got no answer: " + exception.getMessage(), exception);
    }
  }

  /** Lowers the size limit of the sink's topic below the size of a record. */
  void refuseOutput() throws IOException {
    setMaxOutputBytes(ChaosJob.OUTPUT_BYTES / 2);
    injector.addUndoAction("sink", () -> setMaxOutputBytes(ChaosJob.OUTPUT_BYTES * 64));
    Path flagFile = createFlagFile();
    // The broker applies the limit asynchronously, and may accept the first records.
    waitUntil(
        "the wait reason SINK_UNAVAILABLE",
        () -> {
          commands.sendCommands(List.of(commands.createKey()), Action.EMIT_OUTPUT, flagFile);
          return ChaosRun.hasReason(
              cluster.getAdmin().waitForNewCheckpoint(), WaitReason.Code.SINK_UNAVAILABLE);
        });
  }

  /** Adds state until the input pauses. Checkpoints must continue. */
  void fillMemory() throws IOException {
    Path flagFile = createFlagFile();
    BooleanSupplier isFull =
        () -> ChaosRun.hasReason(cluster.getAdmin().waitForLeader(), WaitReason.Code.MEMORY_FULL);
    waitUntil(
        "the wait reason MEMORY_FULL",
        () -> {
          commands.sendCommands(
              Stream.generate(commands::createKey).limit(BALLAST_KEYS_PER_BATCH).toList(),
              Action.ADD_BALLAST,
              flagFile);
          return isFull.getAsBoolean();
        });
    cluster.getAdmin().waitForNewCheckpoint();
  }

  /** Sends commands that take minutes to read while the fault lasts. */
  void createBacklog() throws IOException {
    List<String> keys = CommandLoad.HEALTHY_KEYS;
    int roundCount = (int) (BACKLOG_DURATION.dividedBy(ChaosJob.SOURCE_DELAY) / keys.size());
    commands.sendCommands(
        Collections.nCopies(roundCount, keys).stream().flatMap(List::stream).toList(),
        Action.DELAY_IN_SOURCE,
        createFlagFile());
  }

  /** Sends a failing command and two later ones for a new key, and returns that key. */
  private String sendFaultyCommand(Action action) throws IOException {
    String key = commands.createKey();
    Path flagFile = createFlagFile();
    commands.sendCommands(List.of(key), action, flagFile);
    commands.sendCommands(List.of(key, key), Action.NONE, flagFile);
    commands.sendCommands(CommandLoad.HEALTHY_KEYS, Action.NONE, flagFile);
    return key;
  }

  private void waitUntilHealthyKeysProgress() {
    commands.sendCommands(CommandLoad.HEALTHY_KEYS, Action.NONE, Path.of(""));
    waitUntil("the other keys' commands", () -> commands.hasApplied(CommandLoad.HEALTHY_KEYS));
    cluster.getAdmin().waitForNewCheckpoint();
  }

  /** Uses a new client, because a slow read delays the later queries on its connection. */
  private void waitForQueryError(String view, String key, String expectedText) {
    try (KeyflowClient client = commands.createClient()) {
      waitUntil(
          "an error with '%s' from view %s of key %s".formatted(expectedText, view, key),
          () -> {
            try {
              var _ = client.getRawView(view).get(key);
              return false;
            } catch (QueryTimeoutException _) {
              return false;
            } catch (KeyflowException exception) {
              return String.valueOf(exception.getMessage()).contains(expectedText);
            }
          });
    }
  }

  private void waitForReason(WaitReason.Code code) {
    cluster
        .getAdmin()
        .waitForStatus("the wait reason " + code, status -> ChaosRun.hasReason(status, code));
  }

  private void setMaxOutputBytes(int maxBytes) {
    try (var topic = new KafkaTopic(cluster.createLoadTarget().withTopic(ChaosJob.OUTPUT_TOPIC))) {
      topic.setConfig(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, Integer.toString(maxBytes));
    }
  }

  private Path createFlagFile() throws IOException {
    Path directory = cluster.getProcesses().getDirectory().toAbsolutePath();
    Path flagFile = Files.createTempFile(directory, "fault-", ".flag");
    injector.addUndoAction(
        "job",
        () -> {
          try {
            Files.delete(flagFile);
          } catch (IOException exception) {
            throw new UncheckedIOException(exception);
          }
        });
    return flagFile;
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    if (!Polling.waitUntil(AdminView.WAIT_TIMEOUT, condition)) {
      throw new CommandException(
          "Timed out after %d s waiting for %s."
              .formatted(AdminView.WAIT_TIMEOUT.toSeconds(), description));
    }
  }
}
