package io.keyflow.coordinator.restore;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.source.ComparedSplits;
import io.keyflow.coordinator.source.InputBounds;
import io.keyflow.coordinator.source.StartPositions;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Gives a restored state the starts and the ends that its sources still lack (R5). Blocks. */
final class RestoredBounds {
  private RestoredBounds() {}

  /** Returns {@code plan} with those positions, or throws if {@code job} cannot continue it. */
  static InputPlan completePositions(InputPlan plan, JobDeployment job) throws IOException {
    Manifest manifest = plan.getManifest();
    Map<SplitId, SplitPosition> positions = MetadataQueries.indexBySplit(manifest.getInput());
    for (SourceNode<?> node : job.graph().sources()) {
      List<SplitPosition> own = InputBounds.selectPositions(node.name(), manifest.getInput());
      boolean isNew =
          own.isEmpty()
              && (plan.original().getSplitsCount() == 0
                  || !manifest.getJob().getSourcesList().contains(node.name()));
      List<SplitPosition> completed = List.of();
      if (isNew && StartPositions.isNeeded(node)) {
        completed = resolveStart(node, job, manifest.getInput());
      } else if (node.isBounded() && !own.stream().allMatch(SplitPosition::hasEndOffset)) {
        completed = addEndOffsets(node, job, own);
      }
      completed.forEach(position -> positions.put(position.getId(), position));
    }
    Manifest result = InputMigration.replaceSplits(manifest, List.copyOf(positions.values()));
    Optional<String> refusal = InputBounds.findRefusal(job.graph(), result.getInput());
    if (refusal.isPresent()) {
      throw new RestoreException(WaitReason.Code.JOB_INCOMPATIBLE, refusal.get());
    }
    return plan.withRepair(plan.repair().withManifest(result));
  }

  private static List<SplitPosition> resolveStart(
      SourceNode<?> node, JobDeployment job, InputPosition input) throws IOException {
    Source source = requireNonNull(job.sources().get(node.name()));
    try (var enumerator = source.createEnumerator()) {
      ComparedSplits compared =
          ComparedSplits.listSplits(job.sources(), node.name(), input.getSplitsList(), enumerator);
      StartPositions start = StartPositions.resolvePositions(node, source, enumerator, compared);
      if (start.failure().isPresent()) {
        throw new RestoreException(WaitReason.Code.SOURCE_UNAVAILABLE, start.failure().get());
      }
      return start.positions();
    }
  }

  /** A source that was unbounded also gets the splits that it had not discovered yet. */
  private static List<SplitPosition> addEndOffsets(
      SourceNode<?> node, JobDeployment job, List<SplitPosition> own) throws IOException {
    boolean wasBounded = own.stream().anyMatch(SplitPosition::hasEndOffset);
    Map<SplitId, SplitPosition> stored =
        MetadataQueries.indexBySplit(InputPosition.newBuilder().addAllSplits(own).build());
    List<SplitPosition> open = new ArrayList<>();
    for (SplitPosition split :
        ComparedSplits.listSplits(job.sources(), node.name(), own).listReadableSplits()) {
      SplitPosition position = stored.getOrDefault(split.getId(), split);
      if (!position.hasEndOffset() && (!wasBounded || stored.containsKey(split.getId()))) {
        open.add(position);
      }
    }
    return StartPositions.addEndOffsets(requireNonNull(job.sources().get(node.name())), open);
  }
}
