package io.keyflow.coordinator.deployment;

import com.google.protobuf.ByteString;
import io.keyflow.api.evolution.JobComparison;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.Removals;
import io.keyflow.api.graph.IndexNode;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.source.InputBounds;
import io.keyflow.coordinator.source.SourceSurvey;
import io.keyflow.coordinator.source.SplitBudget;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.protocol.metadata.SplitChanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The comparison of a candidate with the running job at one checkpoint: all that can refuse it,
 * apart from its warm-up (J2). A pure function of its arguments.
 */
final class DeploymentPlan {
  /** Stands for the URI of a connector that the job supplies. */
  private static final String OWN_CONNECTOR = "the job's own connector";

  private final Candidate candidate;
  private final List<String> changes = new ArrayList<>();
  private final List<String> refusals = new ArrayList<>();
  private final JobDescriptor descriptor;
  private final List<String> addedStages;
  private final SplitChanges splitChanges;
  private final boolean needsSavedCheckpoint;

  /** {@code input} is that of the checkpoint from which the candidate would start. */
  DeploymentPlan(Candidate candidate, DeploymentRequest request, InputPosition input) {
    this.candidate = candidate;
    JobSchema stored = JobSchema.fromBytes(candidate.previous().getSchema().toByteArray());
    JobComparison comparison =
        JobComparison.compare(
            stored,
            JobSchema.of(candidate.job().graph()),
            new Removals(request.dropStages(), request.dropStates()),
            Set.of());
    comparison.changes().stream()
        .filter(change -> change.kind() != JobComparison.Kind.REFUSED)
        .forEach(change -> changes.add(change.toString()));
    comparison
        .listChanges(JobComparison.Kind.REFUSED)
        .forEach(change -> refusals.add(change.path() + ": " + change.description()));
    checkHeldEvents(stored, request, input);
    JobSchema schema = comparison.isRefused() ? stored : comparison.schema();
    descriptor =
        candidate.job().describeJob().toBuilder()
            .setSchema(ByteString.copyFrom(schema.toBytes()))
            .build();
    addedStages = List.copyOf(schema.listStagesAbsentFrom(stored));
    splitChanges = continuePositions(input);
    InputBounds.findRefusal(
            candidate.job().graph(), MetadataQueries.applySplitChanges(input, splitChanges))
        .ifPresent(refusals::add);
    candidate.previousJob().ifPresent(this::describeDifferences);
    needsSavedCheckpoint = abandonsPositions() || abandonsOutput() || dropsStage(stored, schema);
  }

  List<String> getChanges() {
    return List.copyOf(changes);
  }

  Optional<String> findRefusal() {
    return refusals.isEmpty() ? Optional.empty() : Optional.of(String.join("\n", refusals));
  }

  JobChange createChange(boolean allowsFallback) {
    return new JobChange(
        descriptor, addedStages, splitChanges, needsSavedCheckpoint, allowsFallback);
  }

  /**
   * Returns whether the old job's last barrier must be saved. The new job's checkpoints could not
   * save the position of a split that it does not read, or output for a sink that it lacks. A
   * fallback to an earlier checkpoint would lose the events that a dropped stage still had then.
   */
  boolean needsSavedCheckpoint() {
    return needsSavedCheckpoint;
  }

  /** A stage that keeps failing holds further events as soon as the earlier ones are set aside. */
  private void checkHeldEvents(JobSchema stored, DeploymentRequest request, InputPosition input) {
    JobSchema declared = JobSchema.of(candidate.job().graph());
    for (StageWatermark stage : input.getWatermarksList()) {
      String name = stage.getStage();
      if (!stage.getSnapshotTimes().hasHeldReadUpToMillis()
          || declared.findStage(name).isPresent()
          || stored.findStage(name).isEmpty()) {
        continue;
      }
      if (request.discardHeldEvents()) {
        changes.add("dropped %s: its held events are discarded.".formatted(name));
      } else {
        refusals.add(
            "%s: the job lacks this stage, which has held events. Store them with `keyflow rejected set-aside`, or give them up with --discard-held-events."
                .formatted(name));
      }
    }
  }

  private SplitChanges continuePositions(InputPosition input) {
    if (candidate.survey().isEmpty()) {
      return SplitChanges.getDefaultInstance();
    }
    SourceSurvey.Continuation continuation =
        candidate.survey().get().continuePositions(input, candidate.job());
    continuation.refusal().ifPresent(refusals::add);
    List<SplitPosition> added = continuation.changes().getAddedList();
    if (SplitBudget.selectFittingSplits(input, added).size() < added.size()) {
      refusals.add(
          "With its %d new splits, the positions of the job's splits would exceed %d bytes."
              .formatted(added.size(), SplitBudget.MAX_POSITION_BYTES));
    }
    continuation.changes().getMovesList().stream()
        .filter(move -> !move.getFrom().getSource().equals(move.getTo().getSource()))
        .map(
            move ->
                "source %s continues at the positions of source %s"
                    .formatted(move.getTo().getSource(), move.getFrom().getSource()))
        .distinct()
        .forEach(changes::add);
    return continuation.changes();
  }

  private static boolean dropsStage(JobSchema stored, JobSchema next) {
    return !stored.listStagesAbsentFrom(next).stream().allMatch(IndexNode::isGeneratedName);
  }

  private boolean abandonsPositions() {
    return splitChanges.getMovesCount() > 0
        || !descriptor.getSourcesList().containsAll(candidate.previous().getSourcesList());
  }

  private boolean abandonsOutput() {
    return candidate.previousJob().isEmpty()
        || !indexSinks(candidate.job())
            .entrySet()
            .containsAll(indexSinks(candidate.previousJob().get()).entrySet());
  }

  private void describeDifferences(JobDeployment previous) {
    JobDeployment next = candidate.job();
    if (!previous.code().getClassName().equals(next.code().getClassName())) {
      changes.add("changed class: " + next.code().getClassName());
    }
    // These lines are logged, and a parameter can be a secret.
    describeEntries(
        "parameter", previous.code().getParametersMap(), next.code().getParametersMap(), false);
    describeEntries("source", indexSources(previous), indexSources(next), true);
    describeEntries("sink", indexSinks(previous), indexSinks(next), true);
    describeEntries("view", indexViews(previous), indexViews(next), false);
    Optional<String> previousDefault = previous.graph().getViewNames().stream().findFirst();
    Optional<String> nextDefault = next.graph().getViewNames().stream().findFirst();
    if (previousDefault.isPresent()
        && nextDefault.isPresent()
        && !previousDefault.equals(nextDefault)) {
      changes.add(
          "changed default view: queries without a view name read %s instead of %s"
              .formatted(nextDefault.get(), previousDefault.get()));
    }
  }

  private void describeEntries(
      String kind, Map<String, String> previous, Map<String, String> next, boolean showsValues) {
    new TreeMap<>(next)
        .forEach(
            (name, value) -> {
              if (!value.equals(previous.get(name))) {
                changes.add(
                    "%s %s %s%s"
                        .formatted(
                            previous.containsKey(name) ? "changed" : "added",
                            kind,
                            name,
                            showsValues ? ": " + value : ""));
              }
            });
    new TreeSet<>(previous.keySet())
        .stream()
            .filter(name -> !next.containsKey(name))
            .forEach(name -> changes.add("removed %s %s".formatted(kind, name)));
  }

  private static Map<String, String> indexSources(JobDeployment job) {
    return indexConnectors(job.sources().keySet(), job.code().getSourceUrisMap());
  }

  private static Map<String, String> indexSinks(JobDeployment job) {
    Map<String, String> sinks =
        indexConnectors(job.sinks().getSinks().keySet(), job.sinks().getUris());
    sinks.remove(OutputRecords.REJECTED_SINK);
    return sinks;
  }

  private static Map<String, String> indexConnectors(Set<String> names, Map<String, String> uris) {
    Map<String, String> connectors = new TreeMap<>(uris);
    names.forEach(name -> connectors.putIfAbsent(name, OWN_CONNECTOR));
    return connectors;
  }

  private static Map<String, String> indexViews(JobDeployment job) {
    Map<String, String> stagesByView = new TreeMap<>();
    job.graph()
        .stages()
        .forEach(
            stage -> stage.views().forEach(view -> stagesByView.put(view.name(), stage.name())));
    return stagesByView;
  }
}
