package io.keyflow.coordinator.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.Sink;
import io.keyflow.checkpoint.BlockContent;
import io.keyflow.checkpoint.CheckpointObjectWriter;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.config.SinkBindings;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.MetadataStateMachine;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.operation.LeaderService;
import io.keyflow.protocol.ProtocolVersions;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.AllocateCheckpoint;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteCheckpoint;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.InitializeCluster;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.rejected.OutputCommand;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.testsupport.connector.SimulatedStore;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A leader's output publisher on the production state machine, with a store in memory. */
final class OutputFixture {
  static final String CLUSTER_ID = "cluster";

  final EventQueue events = new EventQueue();
  final SimulatedProcess environment =
      new SimulatedProcess(events, new SimulatedNetwork(events), "leader");
  final SimulatedStore store = new SimulatedStore();
  final RefusedOutput refusedOutput = new RefusedOutput();
  final CoordinatorOperations operations = createOperations();
  LeaderService publisher;

  /** While false, commands are lost, as those of a deposed leader are. */
  boolean isLogWritable = true;

  /** The bindings of later checkpoints. Each URI is a key of the sinks. */
  Map<String, String> sinkUris = Map.of();

  private final MetadataStateMachine stateMachine = new MetadataStateMachine();
  private final Map<String, Sink> sinks;

  OutputFixture(Map<String, Sink> sinks) {
    this.sinks = sinks;
    applyCommand(
        MetadataCommand.newBuilder()
            .setInitializeCluster(InitializeCluster.newBuilder().setClusterId(CLUSTER_ID)));
    publisher = createPublisher();
  }

  ClusterMetadata getMetadata() {
    return stateMachine.getMetadata();
  }

  List<Long> getUnpublishedIds() {
    return MetadataQueries.getUnpublishedCheckpoints(getMetadata()).stream()
        .map(CompletedCheckpoint::getCheckpointId)
        .toList();
  }

  void changeLeader() {
    publisher.close();
    events.runDueEvents();
    isLogWritable = true;
    publisher = createPublisher();
  }

  void runForSeconds(int seconds) {
    for (int step = 0; step < 10 * seconds; step++) {
      publisher.advance(getMetadata());
      events.runFor(Duration.ofMillis(100));
    }
  }

  /** Completes a checkpoint as version 0.1.0 did, without counts by sink. */
  void completeCheckpoint(long id, Map<String, List<String>> valuesBySink) throws IOException {
    var manifest =
        Manifest.newBuilder()
            .setFormatVersion(ProtocolVersions.MANIFEST_FORMAT)
            .setClusterId(CLUSTER_ID)
            .putAllSinkUris(sinkUris)
            .setCheckpointId(id);
    try (var writer = new CheckpointObjectWriter(store, id + ".data", id)) {
      for (var output : valuesBySink.entrySet()) {
        var block = new ByteWriter();
        for (String value : output.getValue()) {
          byte[] bytes = value.getBytes(UTF_8);
          OutputRecords.appendRecord(block, null, 0, bytes, bytes.length);
        }
        writer.writeOutputBlock(
            output.getKey(),
            id,
            output.getValue().size(),
            BlockContent.wrapArray(block.getArray()),
            block.getPosition());
      }
      manifest.addObjects(writer.commitObject());
    }
    new ManifestStore(store).writeManifest(id + ".manifest", manifest.build());
    completeCheckpoint(
        CompletedCheckpoint.newBuilder()
            .setCheckpointId(id)
            .setAttempt(getMetadata().getAttempt().getNumber())
            .setManifestName(id + ".manifest")
            .setOutputRecordCount(valuesBySink.values().stream().mapToInt(List::size).sum()),
        getMetadata().getInput().getResubmission());
  }

  void completeCheckpoint(CompletedCheckpoint.Builder checkpoint, ResubmissionPosition position) {
    applyCommand(
        MetadataCommand.newBuilder()
            .setAllocateCheckpoint(
                AllocateCheckpoint.newBuilder()
                    .setAttempt(checkpoint.getAttempt())
                    .setCheckpointId(checkpoint.getCheckpointId())));
    applyCommand(
        MetadataCommand.newBuilder()
            .setCompleteCheckpoint(
                CompleteCheckpoint.newBuilder()
                    .setCheckpoint(checkpoint)
                    .setInput(InputPosition.newBuilder().setResubmission(position))));
  }

  void applyCommand(MetadataCommand.Builder command) {
    stateMachine.applyCommand(1, command.setTerm(1).build().toByteArray());
  }

  private LeaderService createPublisher() {
    return OutputPublisher.createFactory(
            environment, store, new SinkBindings(sinks, Map.of(), sinks::get), refusedOutput)
        .createService(operations, environment.createScheduler("control"));
  }

  private CoordinatorOperations createOperations() {
    return (CoordinatorOperations)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {CoordinatorOperations.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getMetadata" -> getMetadata();
                  case "updateOutput" -> {
                    if (!isLogWritable) {
                      yield new CompletableFuture<>();
                    }
                    applyCommand(
                        MetadataCommand.newBuilder().setOutput((OutputCommand) arguments[0]));
                    yield CompletableFuture.completedFuture(getMetadata());
                  }
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
