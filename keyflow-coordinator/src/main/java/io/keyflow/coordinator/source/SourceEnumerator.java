package io.keyflow.coordinator.source;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.StartingOffsets;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One source's enumerator, created on first use and recreated after a failure.
 *
 * <p>Thread ownership: every method blocks and runs on the blocking executor. The lock orders
 * {@link #close} after a call that is in progress when the term ends.
 */
public final class SourceEnumerator {
  private static final Logger LOG = LoggerFactory.getLogger(SourceEnumerator.class);

  private final String sourceName;
  private final Map<String, Source> sources;
  private @Nullable SplitEnumerator enumerator;
  private List<SplitPosition> reportedPositions = List.of();
  private boolean isClosed;
  private boolean wasInputMissing;
  private boolean isMarkerWritten;

  SourceEnumerator(String sourceName, Map<String, Source> sources) {
    this.sourceName = sourceName;
    this.sources = sources;
  }

  /**
   * Compares every existing split with the {@code compared} positions, and reports {@code
   * checkpointed} to lag monitors if this cluster owns its store.
   */
  synchronized ComparedSplits synchronizeSplits(
      String clusterId,
      InputPosition checkpointed,
      List<SplitPosition> compared,
      boolean isStoreOwner)
      throws IOException {
    if (isClosed) {
      throw new IOException("The enumerator of source %s is closed".formatted(sourceName));
    }
    if (enumerator == null) {
      enumerator = requireNonNull(sources.get(sourceName)).createEnumerator();
    }
    try {
      List<SplitPosition> splits = discoverSplits(sourceName, enumerator);
      if (isStoreOwner) {
        reportPositions(enumerator, clusterId, checkpointed, splits);
      }
      ComparedSplits result =
          ComparedSplits.compareSplits(sources, sourceName, compared, splits, enumerator);
      return result.dependsOnPositions()
          ? result
          : result.withStartOffsets(rewindAddedSplits(enumerator, splits, checkpointed));
    } catch (IOException | RuntimeException e) {
      closeEnumerator();
      throw e;
    }
  }

  /** Returns every existing split with its start offset. */
  public static List<SplitPosition> discoverSplits(String sourceName, SplitEnumerator enumerator)
      throws IOException {
    return enumerator.discoverSplits().stream()
        .map(
            split ->
                SplitPosition.newBuilder()
                    .setId(SplitId.newBuilder().setSource(sourceName).setSplit(split.splitId()))
                    .setIdentity(split.identity())
                    .setNextOffset(split.offset())
                    .setFingerprint(enumerator.getStartFingerprint(split))
                    .build())
        .toList();
  }

  /** Returns the offset of the first record that each of {@code splits} ever had. */
  public static Map<SplitId, Long> getFirstOffsets(
      List<SplitPosition> splits, SplitEnumerator enumerator) {
    Map<SplitId, Long> offsets = new HashMap<>();
    splits.forEach(
        split -> offsets.put(split.getId(), enumerator.getFirstOffset(toConnectorPosition(split))));
    return offsets;
  }

  /**
   * Resolves {@code compared}, the result of the latest {@link #synchronizeSplits}, if {@code job}
   * adds this source to the cluster and it does not simply start at its earliest offsets.
   */
  synchronized Optional<StartPositions> resolveStartPositions(
      JobDeployment job, ClusterMetadata metadata, ComparedSplits compared) throws IOException {
    SplitEnumerator open = enumerator;
    if (open == null) {
      throw new IOException("The enumerator of source %s is closed".formatted(sourceName));
    }
    Optional<SourceNode<?>> node = findNewNode(job, metadata).filter(StartPositions::isNeeded);
    if (node.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        StartPositions.resolvePositions(
            node.get(),
            wasInputMissing
                ? StartingOffsets.earliest()
                : AwaitedInput.selectStart(job, metadata.getClusterId(), node.get()),
            requireNonNull(sources.get(sourceName)),
            open,
            compared));
  }

  /** Records that {@code job} waits for input of this source that does not exist yet. */
  synchronized void recordMissingInput(JobDeployment job, ClusterMetadata metadata) {
    if (isMarkerWritten
        || findNewNode(job, metadata)
            .filter(node -> node.startingOffsets() instanceof StartingOffsets.Latest)
            .isEmpty()) {
      return;
    }
    wasInputMissing = true;
    if (metadata.getClusterId().isEmpty()) {
      return; // A later discovery writes the marker.
    }
    try {
      AwaitedInput.writeMarker(job, metadata.getClusterId(), sourceName);
      isMarkerWritten = true;
    } catch (IOException e) {
      LOG.warn("Cannot record that source {} has no input yet: {}", sourceName, e.toString());
    }
  }

  private Optional<SourceNode<?>> findNewNode(JobDeployment job, ClusterMetadata metadata) {
    boolean isNew =
        metadata.getCheckpointsCount() == 0
            || !metadata.getJob().getSourcesList().contains(sourceName);
    return job.findSourceNode(sourceName).filter(_ -> isNew);
  }

  synchronized Map<SplitId, Long> getFirstOffsets(List<SplitPosition> splits) {
    return enumerator == null ? Map.of() : getFirstOffsets(splits, enumerator);
  }

  /** Describes the input that the latest {@link #synchronizeSplits} has omitted. */
  synchronized List<String> describeOmittedSplits() {
    return enumerator == null ? List.of() : enumerator.describeOmittedSplits();
  }

  synchronized boolean hasUnavailableSplit() {
    return enumerator != null && enumerator.hasUnavailableSplit();
  }

  synchronized void close() {
    isClosed = true;
    closeEnumerator();
  }

  /** Moves each new split to its first offset if the job already reads splits of its identity. */
  private List<SplitPosition> rewindAddedSplits(
      SplitEnumerator origin, List<SplitPosition> splits, InputPosition checkpointed) {
    Set<SplitId> knownIds = MetadataQueries.indexBySplit(checkpointed).keySet();
    Set<String> knownIdentities =
        checkpointed.getSplitsList().stream()
            .filter(split -> split.getId().getSource().equals(sourceName))
            .map(SplitPosition::getIdentity)
            .collect(Collectors.toSet());
    List<SplitPosition> result = new ArrayList<>();
    for (SplitPosition split : splits) {
      boolean isAdded =
          !knownIds.contains(split.getId()) && knownIdentities.contains(split.getIdentity());

      result.add(
          isAdded
              ? split.toBuilder()
                  .clearFingerprint()
                  .setNextOffset(origin.getFirstOffset(toConnectorPosition(split)))
                  .build()
              : split);
    }
    return result;
  }

  private void reportPositions(
      SplitEnumerator target,
      String clusterId,
      InputPosition checkpointed,
      List<SplitPosition> existing) {
    Set<SplitId> existingIds =
        existing.stream().map(SplitPosition::getId).collect(Collectors.toSet());
    List<SplitPosition> positions =
        checkpointed.getSplitsList().stream()
            .filter(split -> existingIds.contains(split.getId()))
            .toList();
    if (positions.isEmpty() || positions.equals(reportedPositions)) {
      return;
    }
    try {
      target.commitPositions(
          clusterId, positions.stream().map(SourceEnumerator::toConnectorPosition).toList());
      reportedPositions = positions;
    } catch (IOException e) {
      LOG.warn(
          "Cannot report the offsets of source {} to lag monitors; recovery does not use them: {}",
          sourceName,
          e.toString());
    }
  }

  static io.keyflow.api.connector.SplitPosition toConnectorPosition(SplitPosition split) {
    return new io.keyflow.api.connector.SplitPosition(
        split.getId().getSplit(), split.getIdentity(), split.getNextOffset());
  }

  private void closeEnumerator() {
    try (SplitEnumerator _ = enumerator) {
      enumerator = null;
    } catch (IOException e) {
      LOG.warn("Cannot close the enumerator of source {}", sourceName, e);
    }
  }
}
