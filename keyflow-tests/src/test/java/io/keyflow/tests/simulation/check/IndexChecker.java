package io.keyflow.tests.simulation.check;

import io.keyflow.api.graph.IndexNode;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.tests.simulation.workload.CountingJob;
import io.keyflow.tests.simulation.workload.IndexedStages;
import io.keyflow.tests.simulation.workload.IndexedStages.Entry;
import io.keyflow.tests.simulation.workload.IndexedStages.Position;
import io.keyflow.tests.simulation.workload.IndexedStages.Variant;
import io.keyflow.tests.simulation.workload.JobRevision;
import io.keyflow.testsupport.runtime.EventQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;

/**
 * Checks Q7. In each durable checkpoint, an index that counts as filled equals its function of the
 * primary state. Each answer has only entries of its attempt's function, in order, and lacks no key
 * of the latest durable checkpoint.
 */
public final class IndexChecker {
  /** What the runs have exercised. */
  public enum Case {
    FILLED_CHECKPOINT,
    UNFILLED_CHECKPOINT,
    /** A filled index has another variant than in the previous checkpoint. */
    CHANGED_INDEX,
    HELD_KEY,
    ANSWER
  }

  /** Exports a stage of one checkpoint. */
  interface StageReader {
    List<JsonNode> readEntries(String stageName) throws IOException;
  }

  private final EventQueue events;
  private final DeploymentChecker deployments;
  private final Map<Case, Long> caseCounts = new TreeMap<>();
  private final Set<String> savedKeys = new TreeSet<>();
  private Variant filledVariant = Variant.of(JobRevision.CONFIGURED);
  private boolean isSettled = true;

  public IndexChecker(EventQueue events, DeploymentChecker deployments) {
    this.events = events;
    this.deployments = deployments;
  }

  public Map<Case, Long> getCaseCounts() {
    return caseCounts;
  }

  /** Returns whether the latest checkpoint has all indexes filled, and all tracked keys expired. */
  public boolean isSettled() {
    return isSettled;
  }

  /** Returns whether {@link #checkCheckpoint} is the only check of a stage. */
  static boolean ownsStage(String stageName) {
    return IndexNode.isGeneratedName(stageName) || stageName.equals(IndexedStages.TRACKING_STAGE);
  }

  void checkCheckpoint(Manifest manifest, StageReader stageReader) throws IOException {
    Variant variant = Variant.of(deployments.getOriginRevision(manifest.getCheckpointId()));
    Map<String, Entry> counts = new TreeMap<>();
    Map<String, Entry> varying = new TreeMap<>();
    Map<String, Entry> fixed = new TreeMap<>();
    for (JsonNode line : stageReader.readEntries(CountingJob.KEY_STAGE)) {
      if (line.has("states")) {
        String key = line.get("key").asString();
        long count = line.at("/states/totals/count").asLong();
        counts.put(key, IndexedStages.computeCountEntry(variant, key, count));
      }
    }
    savedKeys.addAll(counts.keySet());
    for (JsonNode line : stageReader.readEntries(IndexedStages.TRACKING_STAGE)) {
      if (line.has("held_event")) {
        countCase(Case.HELD_KEY);
      } else if (line.has("states")) {
        Position position = parsePosition(line.get("states").get(IndexedStages.STATE));
        fixed.put(line.get("key").asString(), IndexedStages.computeFixedEntry(position));
        varying.compute(
            line.get("key").asString(),
            (_, _) -> IndexedStages.computeVaryingEntry(variant, position));
      }
    }
    String tracking = IndexedStages.TRACKING_STAGE + ":";
    boolean isFilled =
        checkIndex(manifest, tracking + IndexedStages.FIXED_INDEX, fixed, stageReader);
    if (variant != Variant.ABSENT) {
      isFilled &=
          checkIndex(manifest, tracking + IndexedStages.VARYING_INDEX, varying, stageReader);
      isFilled &=
          checkIndex(
              manifest,
              CountingJob.KEY_STAGE + ":" + IndexedStages.COUNT_INDEX,
              counts,
              stageReader);
    }
    countCase(isFilled ? Case.FILLED_CHECKPOINT : Case.UNFILLED_CHECKPOINT);
    if (isFilled && variant != filledVariant) {
      filledVariant = variant;
      countCase(Case.CHANGED_INDEX);
    }
    isSettled = isFilled && fixed.isEmpty();
  }

  /** Checks the only page of {@link IndexedStages#COUNT_INDEX}, which is null for no keys. */
  public void checkAnswer(long attempt, String indexedValue, JsonNode page) {
    Variant variant = Variant.of(deployments.getRevision(attempt));
    List<String> keys = new ArrayList<>();
    long previousCount = 0;
    for (JsonNode item : page.path("items")) {
      String key = item.get("key").asString();
      long count = item.get("sort_key").asLong();
      var entry = new Entry(indexedValue, count, item.get("value").asInt());
      events.checkInvariant(
          count >= previousCount
              && !keys.contains(key)
              && entry.equals(IndexedStages.computeCountEntry(variant, key, count)),
          () -> "Q7: variant %s has answered %s for %s".formatted(variant, page, indexedValue));
      keys.add(key);
      previousCount = count;
    }
    for (String key : savedKeys) {
      events.checkInvariant(
          keys.contains(key)
              || !IndexedStages.computeCountEntry(variant, key, 0)
                  .indexedValue()
                  .equals(indexedValue),
          () -> "Q7: attempt %d has answered %s, which lacks %s".formatted(attempt, page, key));
    }
    events.checkInvariant(
        page.path("size").asInt(0) == keys.size(), () -> "Q7: the size is wrong in " + page);
    countCase(Case.ANSWER);
  }

  /** Returns whether the checkpoint records the index as filled. */
  private boolean checkIndex(
      Manifest manifest, String stageName, Map<String, Entry> expected, StageReader stageReader)
      throws IOException {
    if (manifest.getInput().getWatermarksList().stream()
        .filter(clocks -> clocks.getStage().equals(stageName))
        .flatMap(clocks -> clocks.getIndexFillsList().stream())
        .allMatch(fill -> KeyGroupSets.countKeyGroups(fill.getKeyGroups()) == 0)) {
      return false;
    }
    Map<String, Entry> actual = new TreeMap<>();
    for (JsonNode line : stageReader.readEntries(stageName)) {
      for (JsonNode element : line.get("states").iterator().next()) {
        var entry =
            new Entry(
                line.get("key").asString(),
                element.at("/key/sort_key").asLong(),
                element.get("value").asInt());
        String key = element.at("/key/key").asString();
        events.checkInvariant(
            actual.put(key, entry) == null,
            () -> "Q7: %s has two entries of %s".formatted(stageName, key));
      }
    }
    events.checkInvariant(
        actual.equals(expected),
        () ->
            "Q7: %s of checkpoint %d is %s, expected %s"
                .formatted(stageName, manifest.getCheckpointId(), actual, expected));
    return true;
  }

  private static Position parsePosition(JsonNode value) {
    return new Position(
        value.get("group").asString(),
        value.get("time_millis").asLong(),
        value.get("is_overdue").asBoolean());
  }

  private void countCase(Case reached) {
    caseCounts.merge(reached, 1L, Long::sum);
  }
}
