package io.keyflow.coordinator.source;

import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.SplitChanges;
import io.keyflow.runtime.Failures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The splits that the sources of a new job have, compared with the stored positions. Immutable.
 *
 * @param firstOffsets see {@link SourceEnumerator#getFirstOffsets}
 * @param startsBySource see {@link SourceEnumerator#resolveStartPositions}
 */
public record SourceSurvey(
    List<SplitPosition> discovered,
    List<ComparedSplits> comparisons,
    Map<SplitId, Long> firstOffsets,
    Map<String, StartPositions> startsBySource) {
  /** The changes by which the new job continues the positions, unless there is a refusal. */
  public record Continuation(SplitChanges changes, Optional<String> refusal) {}

  /** Lists the splits of each source of {@code job}. Blocks. */
  public static SourceSurvey surveySources(JobDeployment job, ClusterMetadata metadata)
      throws IOException {
    Map<String, Source> sources = job.sources();
    var survey =
        new SourceSurvey(new ArrayList<>(), new ArrayList<>(), new HashMap<>(), new TreeMap<>());
    for (String name : new TreeSet<>(sources.keySet())) {
      var enumerator = new SourceEnumerator(name, sources);
      try {
        ComparedSplits compared =
            enumerator.synchronizeSplits(
                metadata.getClusterId(),
                metadata.getInput(),
                MetadataQueries.getRestorableInput(metadata).getSplitsList(),
                /* isStoreOwner= */ false);
        survey.discovered.addAll(compared.listReadableSplits());
        survey.comparisons.add(compared);
        survey.firstOffsets.putAll(enumerator.getFirstOffsets(compared.getDiscoveredSplits()));
        enumerator
            .resolveStartPositions(job, metadata, compared)
            .ifPresent(start -> survey.startsBySource.put(name, start));
      } catch (IOException e) {
        throw new IOException(
            "Cannot list the splits of source %s: %s".formatted(name, Failures.describeFailure(e)),
            e);
      } finally {
        enumerator.close();
      }
    }
    return survey;
  }

  /** Returns empty until each of {@code discoveries} has a result. */
  public static Optional<SourceSurvey> combineResults(List<SplitDiscovery> discoveries) {
    var survey =
        new SourceSurvey(new ArrayList<>(), new ArrayList<>(), new HashMap<>(), new TreeMap<>());
    for (SplitDiscovery discovery : discoveries) {
      if (discovery.getDiscoveredSplits().isEmpty()) {
        return Optional.empty();
      }
      survey.discovered.addAll(discovery.getDiscoveredSplits().get());
      survey.firstOffsets.putAll(discovery.getFirstOffsets());
      discovery
          .getStartPositions()
          .ifPresent(start -> survey.startsBySource.put(discovery.getSourceName(), start));
      discovery.getComparedSplits().ifPresent(survey.comparisons::add);
    }
    return Optional.of(survey);
  }

  /** Matches the positions of {@code input} with the splits of the surveyed {@code job}. */
  public Continuation continuePositions(InputPosition input, JobDeployment job) {
    Map<String, Source> sources = job.sources();
    var match = new SplitMatch(input.getSplitsList(), sources, discovered, comparisons);
    SplitChanges matched = match.getChanges(firstOffsets);
    SplitChanges.Builder changes = matched.toBuilder().clearAdded();
    InputPosition moved = MetadataQueries.applySplitChanges(input, changes.build());
    Map<String, StartPositions> starts = new TreeMap<>(startsBySource);
    starts.keySet().removeIf(name -> !InputBounds.selectPositions(name, moved).isEmpty());
    for (SplitPosition split : matched.getAddedList()) {
      String name = split.getId().getSource();
      if (!starts.containsKey(name)
          && job.findSourceNode(name).filter(SourceNode::isBounded).isEmpty()) {
        changes.addAdded(split);
      }
    }
    starts.values().forEach(start -> changes.addAllAdded(start.positions()));
    return new Continuation(
        changes.build(),
        findRefusal(match, input, sources)
            .or(
                () ->
                    starts.values().stream()
                        .flatMap(start -> start.failure().stream())
                        .findFirst()));
  }

  private static Optional<String> findRefusal(
      SplitMatch match, InputPosition input, Map<String, Source> sources) {
    for (SplitPosition position :
        MetadataQueries.applySplitChanges(input, match.getChanges()).getSplitsList()) {
      if (position.getHeldRecordsCount() > 0
          && !sources.containsKey(position.getId().getSource())) {
        return Optional.of(
            "The new job has no source '%s', which has held records. `keyflow rejected set-aside --kind held` stores them while the previous job runs."
                .formatted(position.getId().getSource()));
      }
    }
    return Stream.concat(match.getConflicts().stream(), match.describeReboundSources().stream())
        .findFirst()
        .map(
            problem ->
                "The new job cannot continue the stored input positions: %s. `keyflow restore` lists the splits that need `--positions FILE`, and the input that `--skip-missing-input` gives up."
                    .formatted(problem));
  }
}
