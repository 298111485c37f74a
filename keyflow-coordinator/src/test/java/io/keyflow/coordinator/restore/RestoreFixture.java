package io.keyflow.coordinator.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.RecordsRefusedException;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.Sink;
import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.connector.SinkPublisher;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.checkpoint.BlockContent;
import io.keyflow.checkpoint.CheckpointObjectWriter;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.HeldEventReader;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.RejectedRecordJson;
import io.keyflow.coordinator.Coordinator;
import io.keyflow.coordinator.checkpoint.TestManifests;
import io.keyflow.coordinator.config.CoordinatorConfig;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.config.LoadedJobs;
import io.keyflow.coordinator.config.SinkBindings;
import io.keyflow.coordinator.log.CoordinatorGroup;
import io.keyflow.coordinator.log.ReplicatedLog;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.MetadataStateMachine;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.operation.OperationProgress;
import io.keyflow.coordinator.output.OutputPublisher;
import io.keyflow.coordinator.output.RefusedOutput;
import io.keyflow.coordinator.rejected.RejectedRecordService;
import io.keyflow.coordinator.savepoint.SavepointProcedure;
import io.keyflow.coordinator.savepoint.SavepointRequest;
import io.keyflow.coordinator.source.OffsetRangeVerifier;
import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.AllocateCheckpoint;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.runtime.config.CheckpointConfig;
import io.keyflow.runtime.config.LeaseConfig;
import io.keyflow.runtime.config.RecoveryConfig;
import io.keyflow.runtime.config.Settings;
import io.keyflow.testsupport.connector.SimulatedSource;
import io.keyflow.testsupport.connector.SimulatedStore;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.FaultPeriod;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A coordinator without workers, whose checkpoints the test writes, and its procedures. */
final class RestoreFixture implements ReplicatedLog, CoordinatorGroup {
  public record Sections(LeaseConfig lease, CheckpointConfig checkpoint, RecoveryConfig recovery) {}

  /** Completes a checkpoint that a procedure has requested. */
  @FunctionalInterface
  interface CheckpointWriter {
    void completeCheckpoint(RestoreFixture cluster) throws IOException;
  }

  /** What the clusters of one test share. */
  static final class Services {
    final EventQueue events = new EventQueue();
    final SimulatedSource source = new SimulatedSource(events);
    final List<String> output = new ArrayList<>();
    final List<String> deadLetters = new ArrayList<>();
    final FaultPeriod sinkOutage = new FaultPeriod(events);
    String sinkName = "alerts";
    String splitIdentity = "topic";

    /** Whether a split keeps its position under another name. */
    boolean hasFiles;

    Runnable publicationListener = () -> {};

    Supplier<Source> sourceFactory = this::createSource;
    CheckpointWriter checkpointWriter =
        cluster -> cluster.completeCheckpoint(cluster.liveOffset, "alerts");

    /** The held events of each state, which the manifest's size identifies. */
    final List<HeldEventReader> heldEventsByStateSize = new ArrayList<>(List.of(_ -> {}));

    private final Map<String, SimulatedStore> storesByUri = new HashMap<>();
    final Map<String, Long> publishedIds = new HashMap<>();
    boolean hasCompactPolicy;

    Services() {
      source.enableDataIdentity();
      addSplit();
    }

    void addSplit() {
      source.addSplit();
      IntStream.range(0, 100).forEach(_ -> source.appendRecord(source.getSplitCount() - 1, "v"));
    }

    private HeldEventReader readHeldEvents(CheckpointReader reader) {
      return heldEventsByStateSize.get((int) reader.getManifest().getStateBytes());
    }

    private static HeldEventReader createHeldEvents(List<Integer> offsets) {
      return visitor -> {
        for (int offset : offsets) {
          visitor.visitEvent(
              new RejectedRecordJson()
                  .addOrigin("input", "0", offset)
                  .addText("stage", "stock")
                  .addText("key", Integer.toString(offset))
                  .addText("value", "v"));
        }
      };
    }

    SimulatedStore getStore(String uri) {
      return storesByUri.computeIfAbsent(uri, _ -> new SimulatedStore(events));
    }

    /** Returns a view of {@link #source} whose splits have {@link #splitIdentity}. */
    private Source createSource() {
      Source view = source.createNodeView(new FaultPeriod(events));
      return new Source() {
        @Override
        public Optional<String> identifyData(String splitId, String identity) {
          return hasFiles ? Optional.of(identity) : view.identifyData(splitId, identity);
        }

        @Override
        public SourceReader createReader() throws IOException {
          return view.createReader();
        }

        @Override
        public @Nullable PositionVerifier createPositionVerifier() throws IOException {
          int compactedEndOffset = source.getCompactedEndOffset(0);
          if (compactedEndOffset == 0 && !hasCompactPolicy) {
            return null;
          }
          var ranges = new OffsetRangeVerifier(this, createEnumerator().discoverSplits());
          return new PositionVerifier() {
            @Override
            public Optional<Repair> verifyPosition(ResumePosition position) {
              return ranges.verifyPosition(position);
            }

            @Override
            public boolean mayBeCompacted(ResumePosition start) {
              return hasCompactPolicy;
            }

            @Override
            public long[] findCompactedOffsets(ResumePosition start, long[] offsets) {
              return Arrays.stream(offsets).filter(offset -> offset < compactedEndOffset).toArray();
            }
          };
        }

        @Override
        public SplitEnumerator createEnumerator() throws IOException {
          SplitEnumerator enumerator = view.createEnumerator();
          return new SplitEnumerator() {
            @Override
            public List<SplitPosition> discoverSplits() throws IOException {
              return enumerator.discoverSplits().stream()
                  .map(split -> new SplitPosition(split.splitId(), splitIdentity, split.offset()))
                  .toList();
            }

            @Override
            public long getFirstOffset(SplitPosition discovered) {
              return enumerator.getFirstOffset(discovered);
            }
          };
        }
      };
    }

    /** Returns a sink that keeps its progress by cluster ID, and refuses the value "oversized". */
    private Sink createSink(List<String> values) {
      return (clusterId, sinkName) ->
          new SinkPublisher() {
            @Override
            public void fenceEarlierPublishers() throws IOException {
              sinkOutage.injectFailure(1, "the sink is unavailable");
            }

            @Override
            public void preparePublication(long checkpointId, boolean mayBePublished)
                throws IOException {
              if (mayBePublished && !publishedIds.containsKey(clusterId + sinkName)) {
                throw new IOException("the progress is lost up to " + checkpointId);
              }
              publishedIds.putIfAbsent(clusterId + sinkName, -1L);
            }

            @Override
            public long getLastPublishedId() {
              return publishedIds.getOrDefault(clusterId + sinkName, -1L);
            }

            @Override
            public void publish(long checkpointId, SinkBatch batch) throws IOException {
              sinkOutage.injectFailure(1, "the sink is unavailable");
              if (checkpointId > getLastPublishedId()) {
                List<String> transaction = new ArrayList<>();
                batch.forEachRecord((_, value) -> transaction.add(new String(value, UTF_8)));
                if (transaction.contains("oversized")) {
                  throw new RecordsRefusedException(
                      Map.of((long) transaction.indexOf("oversized"), "too large"));
                }
                values.addAll(transaction);
                publishedIds.put(clusterId + sinkName, checkpointId);
                publicationListener.run();
              }
            }
          };
    }
  }

  final SimulatedStore store;
  final SimulatedProcess process;
  final Coordinator coordinator;
  final RejectedRecordService records;
  final RestoreProcedure restores;

  /** How far the absent workers have read, which a requested checkpoint saves. */
  long liveOffset;

  /** The offsets of the events, and of the source records, that later checkpoints hold. */
  List<Integer> heldEventOffsets = List.of();

  List<Integer> heldRecordOffsets = List.of();

  /** What the procedures' next requests for the metadata return. */
  final List<ClusterMetadata> staleMetadata = new ArrayList<>();

  private final Services services;
  private final MetadataStateMachine stateMachine;
  private final CoordinatorOperations operations;
  private long term;

  RestoreFixture(
      Services services,
      String host,
      String storeUri,
      ClusterMetadata log,
      Map<String, String> settings) {
    this.services = services;
    store = services.getStore(storeUri).createNodeView();
    process = new SimulatedProcess(services.events, new SimulatedNetwork(services.events), host);
    stateMachine = new MetadataStateMachine(log);
    term = log.getTerm();
    Sections sections = Settings.bind(Sections.class, settings);
    var sinks =
        SinkBindings.bindConnectors(
            Map.of(
                services.sinkName,
                services.createSink(services.output),
                OutputRecords.REJECTED_SINK,
                services.createSink(services.deadLetters)));
    var deployment =
        new JobDeployment(
            new JobGraph(List.of(), List.of(), List.of()),
            "job",
            Map.of("input", services.sourceFactory.get()),
            sinks,
            store,
            ClusterLocation.newBuilder().addCoordinators(host).setStore(storeUri).build());
    coordinator =
        new Coordinator(
            new CoordinatorConfig(
                host, 7002, sections.lease(), sections.checkpoint(), sections.recovery(), 64),
            process,
            new LoadedJobs(deployment),
            stateMachine,
            this,
            this,
            Map.of(),
            OutputPublisher.createFactory(process, store, sinks, new RefusedOutput()));
    operations = createBlockingOperations();
    restores =
        new RestoreProcedure(
            new RestoreContext(
                operations, new LoadedJobs(deployment), services::readHeldEvents, process),
            Duration.ZERO,
            services::getStore,
            services.events::runFor);
    records = new RejectedRecordService(operations, store, process, Map::of, List.of());
    coordinator.start();
    startNextTerm();
  }

  ClusterMetadata getMetadata() {
    return stateMachine.getMetadata();
  }

  void addMetadataListener(Consumer<ClusterMetadata> listener) {
    stateMachine.addListener(listener);
  }

  void startNextTerm() {
    coordinator.onLeadershipAcquired(++term);
    runForSeconds(1);
  }

  void runForSeconds(int seconds) {
    services.events.runFor(Duration.ofSeconds(seconds));
  }

  RestoreResult restoreState(RestoreRequest request) throws IOException {
    RestoreResult result = restores.restoreState(request, new OperationProgress());
    runForSeconds(1);
    return result;
  }

  void writeSavepoint(String uri) throws IOException, InterruptedException {
    new SavepointProcedure(operations, store, services::getStore, process)
        .writeSavepoint(new SavepointRequest(uri, true), new OperationProgress());
    operations.resumeJob().join();
  }

  /**
   * Completes a checkpoint that has read every split up to {@code nextOffset}, and all
   * resubmissions.
   */
  void completeCheckpoint(long nextOffset, String sink, String... values) throws IOException {
    completeCheckpoint(
        _ -> nextOffset, Services.createHeldEvents(heldEventOffsets), sink, List.of(values));
  }

  void completeCheckpoint(
      ToLongFunction<String> nextOffsetBySplitName,
      HeldEventReader heldEvents,
      String sink,
      List<String> values)
      throws IOException {
    ClusterMetadata metadata = getMetadata();
    long id = metadata.getLastCheckpointId() + 1;
    long attempt = metadata.getAttempt().getNumber();
    applyCommand(
        MetadataCommand.newBuilder()
            .setAllocateCheckpoint(
                AllocateCheckpoint.newBuilder().setAttempt(attempt).setCheckpointId(id)));
    Manifest.Builder manifest =
        TestManifests.createHeader(metadata, id, services.events.getWallMillis());
    manifest
        .getInputBuilder()
        .getSplitsBuilderList()
        .forEach(
            split ->
                split.setNextOffset(nextOffsetBySplitName.applyAsLong(split.getId().getSplit())));
    manifest
        .getInputBuilder()
        .getResubmissionBuilder()
        .setSequence(metadata.getOutput().getCatalogVersion() + 1);
    manifest.setStateBytes(services.heldEventsByStateSize.size());
    services.heldEventsByStateSize.add(heldEvents);
    for (int offset : heldRecordOffsets) {
      manifest.getInputBuilder().getSplitsBuilder(0).addHeldRecordsBuilder().setOffset(offset);
    }
    try (var writer =
        new CheckpointObjectWriter(
            store, ObjectNames.getObjectName(metadata.getClusterId(), id, attempt, 1), id)) {
      writer.writeStateBlock("stage", 0, true, BlockContent.wrapArray(new byte[1]), 1);
      for (String value : values) {
        var block = new ByteWriter();
        byte[] bytes = value.getBytes(UTF_8);
        OutputRecords.appendRecord(block, null, 0, bytes, bytes.length);
        writer.writeOutputBlock(
            sink, id, 1, BlockContent.wrapArray(block.getArray()), block.getPosition());
      }
      manifest.addObjects(writer.commitObject());
    }
    applyCommand(
        MetadataCommand.newBuilder()
            .setCompleteCheckpoint(TestManifests.writeManifest(store, manifest.build())));
    runForSeconds(1);
  }

  @Override
  public CompletableFuture<Void> appendCommand(byte[] command) {
    long entryTerm = term;
    return CompletableFuture.runAsync(
        () -> stateMachine.applyCommand(entryTerm, command),
        task -> services.events.schedule(Duration.ZERO, task));
  }

  @Override
  public boolean isCaughtUp() {
    return true;
  }

  @Override
  public String getMemberName() {
    return CoordinatorConfigurations.getMemberName(0);
  }

  @Override
  public CoordinatorConfiguration getConfiguration() {
    return CoordinatorConfigurations.createInitial(List.of(new NodeAddress("coordinator-0", 7000)));
  }

  @Override
  public List<String> getPeerNames() {
    return List.of();
  }

  @Override
  public void setViewSupplier(Supplier<CompletableFuture<byte[]>> supplier) {}

  @Override
  public CompletableFuture<byte[]> fetchView(String peerName) {
    throw new AssertionError("There is no peer " + peerName);
  }

  @Override
  public void transferLeadership(String peerName) {
    throw new AssertionError("There is no peer " + peerName);
  }

  private void applyCommand(MetadataCommand.Builder command) {
    stateMachine.applyCommand(term, command.setTerm(term).build().toByteArray());
  }

  /** The procedures block on these calls, so each call runs the simulation until it is done. */
  private CoordinatorOperations createBlockingOperations() {
    return (CoordinatorOperations)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {CoordinatorOperations.class},
            (_, method, arguments) -> {
              services.events.runDueEvents();
              if (method.getName().equals("getMetadata") && !staleMetadata.isEmpty()) {
                return staleMetadata.removeFirst();
              }
              if (method.getName().equals("takeCheckpoint")) {
                services.checkpointWriter.completeCheckpoint(this);
                return operations.pinCheckpoint(
                    MetadataQueries.getDurableCheckpointId(getMetadata()).value());
              }
              Object result = method.invoke(coordinator, arguments);
              for (int step = 0;
                  result instanceof CompletableFuture<?> future && !future.isDone();
                  step++) {
                assertThat(step).as("steps until %s completes", method.getName()).isLessThan(5000);
                services.events.runFor(Duration.ofMillis(10));
              }
              return result;
            });
  }
}
