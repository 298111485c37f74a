package io.keyflow.coordinator.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.connector.SinkPublisher;
import io.keyflow.checkpoint.BlockContent;
import io.keyflow.checkpoint.CheckpointObjectWriter;
import io.keyflow.checkpoint.InMemoryCheckpointStore;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.operation.LeaderService;
import io.keyflow.protocol.ProtocolVersions;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.testing.ManualEnvironment;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class OutputPublisherTest implements SinkPublisher {
  private final ManualEnvironment environment = new ManualEnvironment();
  private final InMemoryCheckpointStore store = new InMemoryCheckpointStore();
  private final ClusterMetadata.Builder metadata = ClusterMetadata.newBuilder();
  private final List<String> sinkCalls = new ArrayList<>();
  private final LeaderService publisher =
      OutputPublisher.createFactory(environment, store, Map.of("alerts", (_, _) -> this))
          .createService(createOperations(), environment);
  private boolean sinkAvailable = true;

  @Test
  void retriesAFailedCheckpointOnANewPublisherBeforeAnyLaterOne() throws IOException {
    completeCheckpoint(1, "alerts", "first");
    completeCheckpoint(2, "alerts", "second");
    sinkAvailable = false;

    runPublisher();
    assertThat(metadata.getPublishedCheckpointId()).isZero();
    assertThat(publisher.getWaitReasons().getFirst().message())
        .contains("checkpoint 1", "sink 'alerts'", "outage");
    sinkAvailable = true;
    runPublisher();

    assertThat(sinkCalls).containsExactly("close", "1 first", "2 second");
    assertThat(metadata.getPublishedCheckpointId()).isEqualTo(2);
    assertThat(publisher.getWaitReasons()).isEmpty();
  }

  @Test
  void keepsOutputForASinkThatTheJobNoLongerHas() throws IOException {
    completeCheckpoint(1, "removed", "record");

    runPublisher();

    assertThat(metadata.getPublishedCheckpointId()).isZero();
    assertThat(publisher.getWaitReasons().getFirst().message()).contains("no sink 'removed'");
  }

  @Test
  void storesRejectedRecordsAsJsonLines() throws IOException {
    completeCheckpoint(3, OutputRecords.REJECTED_SINK, "{}");

    runPublisher();

    assertThat(store.readObject("rejected/cluster/000000000003.jsonl"))
        .asString(UTF_8)
        .isEqualTo("{}\n");
  }

  @Test
  void closesItsSinkOnlyAfterTheCallInProgress() throws IOException {
    completeCheckpoint(1, "alerts", "first");
    completeCheckpoint(2, "alerts", "second");
    publisher.advance(metadata.build());

    publisher.close();
    environment.runAllTasks();

    assertThat(sinkCalls).containsExactly("1 first", "close");
  }

  @Override
  public void publish(long checkpointId, SinkBatch batch) throws IOException {
    if (!sinkAvailable) {
      throw new IOException("outage");
    }
    batch.forEachRecord((_, value) -> sinkCalls.add(checkpointId + " " + new String(value, UTF_8)));
  }

  @Override
  public void close() {
    sinkCalls.add("close");
  }

  private void runPublisher() {
    publisher.advance(metadata.build());
    environment.advanceTime(Duration.ofSeconds(2));
  }

  private void completeCheckpoint(long id, String sink, String value) throws IOException {
    var block = new ByteWriter();
    OutputRecords.appendRecord(block, new byte[0], 0, value.getBytes(UTF_8), value.length());
    try (var writer = new CheckpointObjectWriter(store, id + ".data", id)) {
      writer.writeOutputBlock(
          sink, 1, BlockContent.wrapArray(block.getArray()), block.getPosition());
      new ManifestStore(store)
          .writeManifest(
              id + ".manifest",
              Manifest.newBuilder()
                  .setFormatVersion(ProtocolVersions.MANIFEST_FORMAT)
                  .setClusterId("cluster")
                  .setCheckpointId(id)
                  .addObjects(writer.commitObject())
                  .build());
    }
    metadata
        .addCheckpointsBuilder()
        .setCheckpointId(id)
        .setManifestName(id + ".manifest")
        .setOutputRecordCount(1);
  }

  private CoordinatorOperations createOperations() {
    return (CoordinatorOperations)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {CoordinatorOperations.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getMetadata" -> metadata.build();
                  case "markPublished" -> {
                    metadata.setPublishedCheckpointId((long) arguments[0]);
                    yield CompletableFuture.completedFuture(null);
                  }
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
