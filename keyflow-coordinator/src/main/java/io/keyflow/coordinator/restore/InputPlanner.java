package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.Source;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares the positions of a restored state with what the sources have. Every method blocks. */
final class InputPlanner {
  @FunctionalInterface
  private interface SourceCall<T> {
    T callSources() throws IOException;
  }

  private final RestorePlan plan;
  private final JobDeployment job;
  private final Map<String, Source> sources;
  private final GivenPositions given;

  /** Resolves the request's positions once, so that every later call uses the same offsets. */
  InputPlanner(RestorePlan plan, JobDeployment job, Instant now) throws IOException {
    this.plan = plan;
    this.job = job;
    this.sources = job.sources();
    this.given = callSources(() -> PositionResolver.resolvePositions(plan.request(), sources, now));
  }

  /** Returns the splits of all sources, with their start offsets. */
  List<SplitPosition> discoverSplits() throws IOException {
    return callSources(() -> InputMigration.discoverSplits(sources));
  }

  /** Returns where the state of {@code manifest} continues, whether or not that loses input. */
  InputPlan planInput(Manifest manifest) throws IOException {
    plan.checkDeployedSettings(manifest, job); // They include the sources' URIs.
    InputPlan input =
        callSources(() -> addTruncations(plan.addEarlierDrops(replacePositions(manifest))));
    // RestorePlan.checkInput refuses changed input, whose ends cannot be read.
    return input.repair().changedInput().isEmpty()
        ? callSources(() -> RestoredBounds.completePositions(input, job, plan))
        : input;
  }

  /** Like {@link #planInput}, for the {@code manifest} of an empty state. */
  InputPlan planEmptyInput(Manifest manifest) throws IOException {
    List<SplitPosition> starts = discoverSplits();
    InputPlan input =
        plan.planEmptyInput(
            manifest,
            starts,
            callSources(
                () -> ReplacedPositions.listDroppedIds(plan.previous(), List.of(), sources)));
    return callSources(() -> RestoredBounds.completePositions(input, job, plan));
  }

  private InputPlan replacePositions(Manifest manifest) throws IOException {
    if (given.positions().isEmpty()) {
      return new InputPlan(
          InputMigration.planInput(manifest, plan.previous(), sources),
          manifest.getInput(),
          List.of(),
          Set.of());
    }
    // A stored position first follows its data, because a given one can take its former name.
    GivenPositions.Replacement replacement =
        given.replacePositions(
            InputMigration.movePositions(manifest.getInput(), sources).getSplitsList(),
            InputMigration.discoverSplits(sources),
            sources,
            plan.request().selectsOlderState());
    Set<SplitId> replacedIds =
        Stream.concat(given.positions().stream(), replacement.droppedSplits().stream())
            .map(SplitPosition::getId)
            .collect(Collectors.toSet());
    InputRepair repair =
        InputMigration.planInput(
            InputMigration.replaceSplits(manifest, replacement.positions()),
            selectSplits(plan.previous(), split -> !replacedIds.contains(split.getId())),
            sources);
    return new InputPlan(
        repair.addSkippedInput(given.skippedInput()).addDroppedSplits(replacement.droppedSplits()),
        manifest.getInput(),
        replacement.descriptions(),
        replacement.replacedIdentities());
  }

  /** A file is exempt: removing a wrong line is a usual reason to restore older state. */
  private InputPlan addTruncations(InputPlan input) throws IOException {
    if (!plan.request().selectsOlderState()) {
      return input;
    }
    InputPosition partitions =
        selectSplits(plan.previous(), split -> ChangedTopics.isPartition(split, sources));
    return input.withRepair(
        input
            .repair()
            .addSkippedInput(
                Truncation.listTruncations(
                        partitions,
                        ReplacedPositions.repairPositions(partitions, List.of(), sources))
                    .stream()
                    .map(Truncation::describeLoss)
                    .toList()));
  }

  static InputPosition selectSplits(InputPosition input, Predicate<SplitPosition> condition) {
    return InputPosition.newBuilder()
        .addAllSplits(input.getSplitsList().stream().filter(condition).toList())
        .build();
  }

  private static <T> T callSources(SourceCall<T> call) throws IOException {
    try {
      return call.callSources();
    } catch (RestoreException e) {
      throw e;
    } catch (IOException e) {
      throw new RestoreException(WaitReason.Code.SOURCE_UNAVAILABLE, e);
    }
  }
}
