package io.keyflow.coordinator.source;

import io.keyflow.api.connector.Source;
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
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The splits that the sources of a new job have, compared with the stored positions. Immutable.
 *
 * @param firstOffsets see {@link SourceEnumerator#getFirstOffsets}
 */
public record SourceSurvey(
    List<SplitPosition> discovered,
    List<ComparedSplits> comparisons,
    Map<SplitId, Long> firstOffsets) {
  /** The changes by which the new job continues the positions, unless there is a refusal. */
  public record Continuation(SplitChanges changes, Optional<String> refusal) {}

  /** Lists the splits of each of {@code sources}. Blocks. */
  public static SourceSurvey surveySources(Map<String, Source> sources, ClusterMetadata metadata)
      throws IOException {
    var survey = new SourceSurvey(new ArrayList<>(), new ArrayList<>(), new HashMap<>());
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
    var survey = new SourceSurvey(new ArrayList<>(), new ArrayList<>(), new HashMap<>());
    for (SplitDiscovery discovery : discoveries) {
      if (discovery.getDiscoveredSplits().isEmpty()) {
        return Optional.empty();
      }
      survey.discovered.addAll(discovery.getDiscoveredSplits().get());
      survey.firstOffsets.putAll(discovery.getFirstOffsets());
      discovery.getComparedSplits().ifPresent(survey.comparisons::add);
    }
    return Optional.of(survey);
  }

  /** Matches the positions of {@code input} with the splits of the surveyed {@code sources}. */
  public Continuation continuePositions(InputPosition input, Map<String, Source> sources) {
    var match = new SplitMatch(input.getSplitsList(), sources, discovered, comparisons);
    return new Continuation(match.getChanges(firstOffsets), findRefusal(match, input, sources));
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
