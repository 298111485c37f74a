package io.keyflow.coordinator.output;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.config.SinkLookup;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.operation.LeaderService;
import io.keyflow.coordinator.rejected.StoreSweeper;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.rejected.CountOutput;
import io.keyflow.protocol.rejected.OutputCommand;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.NodeEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the output of completed checkpoints. Each sink has its own {@link SinkPublication}, so
 * one that fails delays no other, except for a later job's sink with the same destination.
 *
 * <p>Thread ownership: confined to the control thread.
 */
public final class OutputPublisher implements LeaderService {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final SinkPublication.Context context;
  private final StoreSweeper sweeper;
  private final Map<String, SinkPublication> publications = new TreeMap<>();

  /** The record counts of the unpublished checkpoints at the previous step, by ID. */
  private Map<Long, Long> unpublishedCounts = Map.of();

  private ClusterMetadata examinedMetadata = ClusterMetadata.getDefaultInstance();
  private final Map<String, CompletedCheckpoint> nextBySink = new TreeMap<>();
  private String jobFingerprint = "";

  /** The sinks whose open publisher can belong to an earlier job. */
  private final Set<String> obsoleteSinks = new TreeSet<>();

  private long nextCountNanos = Long.MIN_VALUE;
  private @Nullable WaitReason countFailure;

  private OutputPublisher(SinkPublication.Context context) {
    this.context = context;
    this.sweeper =
        new StoreSweeper(
            context.environment(),
            context.store(),
            context.operations(),
            context.controlExecutor());
  }

  /**
   * Returns the factory for a coordinator.
   *
   * @param sinks by name. The optional entry {@code OutputRecords.REJECTED_SINK} is the dead-letter
   *     sink, which receives rejected records in addition to the store
   */
  public static LeaderService.Factory createFactory(
      NodeEnvironment environment,
      CheckpointStore store,
      SinkLookup sinks,
      RefusedOutput refusedOutput) {
    var resolver = new SinkResolver(store, sinks);
    return (operations, controlExecutor) ->
        new OutputPublisher(
            new SinkPublication.Context(
                environment, store, resolver, refusedOutput, operations, controlExecutor));
  }

  @Override
  public void advance(ClusterMetadata metadata) {
    sweeper.advance(metadata);
    // An outage of a sink retains thousands of checkpoints, too many for every step.
    if (!OutputQueries.hasSameOutput(examinedMetadata, metadata)) {
      List<CompletedCheckpoint> unpublished = MetadataQueries.getUnpublishedCheckpoints(metadata);
      recordPublishedCheckpoints(unpublished);
      nextBySink.clear();
      for (CompletedCheckpoint checkpoint : unpublished) {
        if (checkpoint.getRecordCountsBySinkCount() == 0) {
          countOutput(checkpoint);
          return;
        }
        OutputQueries.listWaitingSinks(metadata, checkpoint)
            .forEach(sink -> nextBySink.putIfAbsent(sink, checkpoint));
      }
    }
    examinedMetadata = metadata;
    countFailure = null;
    closeObsoletePublications(metadata.getJob());
    nextBySink
        .keySet()
        .forEach(
            sink -> publications.computeIfAbsent(sink, _ -> new SinkPublication(context, sink)));
    publications.forEach((sink, publication) -> publication.advance(nextBySink.get(sink)));
  }

  @Override
  public List<WaitReason> getWaitReasons() {
    return Stream.concat(
            Stream.ofNullable(countFailure),
            publications.values().stream()
                .flatMap(publication -> publication.getWaitReason().stream()))
        .toList();
  }

  @Override
  public void close() {
    publications.values().forEach(SinkPublication::close);
  }

  /** A publisher holds connections and threads, and that of a job's own connector its classes. */
  private void closeObsoletePublications(JobDescriptor job) {
    if (!jobFingerprint.equals(job.getFingerprint())) {
      jobFingerprint = job.getFingerprint();
      obsoleteSinks.addAll(publications.keySet());
      obsoleteSinks.removeAll(job.getCode().getSinkUrisMap().keySet());
      obsoleteSinks.removeAll(List.of(OutputRecords.REJECTED_SINK, OutputQueries.DEAD_LETTER_SINK));
    }
    for (String sink : List.copyOf(obsoleteSinks)) {
      if (!nextBySink.containsKey(sink) && !requireNonNull(publications.get(sink)).isBusy()) {
        requireNonNull(publications.remove(sink)).close();
        obsoleteSinks.remove(sink);
      }
    }
  }

  private void recordPublishedCheckpoints(List<CompletedCheckpoint> unpublished) {
    Map<Long, Long> counts = new TreeMap<>();
    unpublished.forEach(
        checkpoint -> counts.put(checkpoint.getCheckpointId(), checkpoint.getOutputRecordCount()));
    unpublishedCounts.forEach(
        (checkpointId, recordCount) -> {
          if (!counts.containsKey(checkpointId)) {
            context
                .environment()
                .getEventLog()
                .recordEvent(
                    "output_published",
                    Map.of("checkpoint_id", checkpointId, "record_count", recordCount));
          }
        });
    unpublishedCounts = counts;
  }

  /** Logs which sinks have output in a checkpoint of version 0.1.0. */
  private void countOutput(CompletedCheckpoint checkpoint) {
    if (context.environment().getClock().getElapsedNanos() < nextCountNanos) {
      return;
    }
    nextCountNanos = Long.MAX_VALUE;
    long checkpointId = checkpoint.getCheckpointId();
    context
        .environment()
        .callBlocking(
            () ->
                OutputQueries.countOutput(
                    new ManifestStore(context.store())
                        .readStoredManifest(checkpoint.getManifestName())),
            context.controlExecutor(),
            counts -> {
              var _ =
                  context
                      .operations()
                      .updateOutput(
                          OutputCommand.newBuilder()
                              .setCountOutput(
                                  CountOutput.newBuilder()
                                      .setCheckpointId(checkpointId)
                                      .putAllRecordCountsBySink(counts))
                              .build(),
                          metadata ->
                              metadata.getCheckpointsList().stream()
                                  .noneMatch(
                                      other ->
                                          other.getCheckpointId() == checkpointId
                                              && other.getRecordCountsBySinkCount() == 0))
                      .thenRunAsync(
                          () -> nextCountNanos = Long.MIN_VALUE, context.controlExecutor());
            },
            failure -> {
              nextCountNanos =
                  context.environment().getClock().getElapsedNanos() + RETRY_DELAY.toNanos();
              countFailure =
                  new WaitReason(
                      WaitReason.Code.SINK_UNAVAILABLE,
                      "Cannot read the output of checkpoint %d, and will retry: %s"
                          .formatted(checkpointId, Failures.describeFailure(failure)));
            });
  }
}
