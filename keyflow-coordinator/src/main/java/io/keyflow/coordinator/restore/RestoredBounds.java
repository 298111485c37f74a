package io.keyflow.coordinator.restore;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.StartingOffsets;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.source.AwaitedInput;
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
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gives a restored state the starts and the ends that its sources still lack (R5). A source that
 * the replaced state has read starts where it did then, because the latest and the committed
 * offsets have moved since. Blocks.
 */
final class RestoredBounds {
  /** The fingerprint of the job in a savepoint of {@code keyflow savepoint import}. */
  private static final String IMPORT_FINGERPRINT = "import";

  private final InputPlan plan;
  private final JobDeployment job;
  private final RestorePlan restore;
  private final List<String> skippedInput = new ArrayList<>();

  private RestoredBounds(InputPlan plan, JobDeployment job, RestorePlan restore) {
    this.plan = plan;
    this.job = job;
    this.restore = restore;
  }

  /** Returns {@code plan} with those positions, or throws if {@code job} cannot continue it. */
  static InputPlan completePositions(InputPlan plan, JobDeployment job, RestorePlan restore)
      throws IOException {
    var bounds = new RestoredBounds(plan, job, restore);
    Manifest manifest = plan.getManifest();
    Map<SplitId, SplitPosition> positions = MetadataQueries.indexBySplit(manifest.getInput());
    for (SourceNode<?> node : job.graph().sources()) {
      bounds.completeSource(node).forEach(position -> positions.put(position.getId(), position));
    }
    Manifest result = InputMigration.replaceSplits(manifest, List.copyOf(positions.values()));
    Optional<String> refusal = InputBounds.findRefusal(job.graph(), result.getInput());
    if (refusal.isPresent()) {
      throw new RestoreException(WaitReason.Code.JOB_INCOMPATIBLE, refusal.get());
    }
    if (!bounds.skippedInput.isEmpty() && !restore.request().skipMissingInput()) {
      throw new RestoreException(
          WaitReason.Code.SOURCE_DATA_LOST,
          "The restored state has no positions in a source, and its starting offsets would skip input that the job has read. Deploy the job with StartingOffsets.earliest(), timestamp(...) or offsets(...) that include it first. Adding --skip-missing-input continues without it",
          bounds.skippedInput);
    }
    return plan.withRepair(plan.repair().withManifest(result).addSkippedInput(bounds.skippedInput));
  }

  /** Returns the positions that are added or changed. Of two for one split, the later counts. */
  private List<SplitPosition> completeSource(SourceNode<?> node) throws IOException {
    if (!StartPositions.isNeeded(node)) {
      return List.of();
    }
    List<SplitPosition> own =
        new ArrayList<>(InputBounds.selectPositions(node.name(), plan.getManifest().getInput()));
    if (isSourceNew(node.name())) {
      List<SplitPosition> read =
          InputBounds.selectPositions(
              node.name(), InputMigration.movePositions(restore.previous(), job.sources()));
      if (canStartMove(node) && read.stream().anyMatch(SplitPosition::hasStartOffset)) {
        Set<SplitId> ownIds = own.stream().map(SplitPosition::getId).collect(toSet());
        List<SplitPosition> missing =
            ComparedSplits.listSplits(job.sources(), node.name(), own).listReadableSplits().stream()
                .filter(split -> !ownIds.contains(split.getId()))
                .toList();
        own.addAll(StartPositions.repeatStarts(getSource(node), missing, read));
        if (!own.isEmpty()) {
          return node.isBounded() ? concatenate(own, addEndOffsets(node, job, own)) : own;
        }
      }
      if (own.isEmpty()) {
        return resolveStart(node, read);
      }
    }
    return node.isBounded() && !own.stream().allMatch(SplitPosition::hasEndOffset)
        ? addEndOffsets(node, job, own)
        : List.of();
  }

  /** The splits of any other source without positions have appeared after its start. */
  private boolean isSourceNew(String sourceName) {
    Manifest manifest = plan.getManifest();
    // An import of release 0.3.0 also lists the sources of which it reflects no record.
    boolean isUnreadImport =
        manifest.getJob().getFingerprint().equals(IMPORT_FINGERPRINT)
            && plan.original().getSplitsCount() == 0
            && InputBounds.selectPositions(sourceName, manifest.getInput()).isEmpty();
    return restore.request().empty()
        || isUnreadImport
        || !manifest.getJob().getSourcesList().contains(sourceName);
  }

  private static boolean canStartMove(SourceNode<?> node) {
    return node.startingOffsets() instanceof StartingOffsets.Latest
        || node.startingOffsets() instanceof StartingOffsets.Committed;
  }

  /** {@code read} has the source's positions in the replaced state. */
  private List<SplitPosition> resolveStart(SourceNode<?> node, List<SplitPosition> read)
      throws IOException {
    Source source = getSource(node);
    try (var enumerator = source.createEnumerator()) {
      ComparedSplits compared =
          ComparedSplits.listSplits(
              job.sources(),
              node.name(),
              plan.getManifest().getInput().getSplitsList(),
              enumerator);
      StartPositions start =
          StartPositions.resolvePositions(
              node,
              AwaitedInput.selectStart(job, restore.metadata().getClusterId(), node),
              source,
              enumerator,
              compared);
      if (start.failure().isPresent()) {
        throw new RestoreException(WaitReason.Code.SOURCE_UNAVAILABLE, start.failure().get());
      }
      // Without a recorded start, a time or given offsets are taken for the first start's.
      if (canStartMove(node) || read.stream().anyMatch(SplitPosition::hasStartOffset)) {
        addSkippedInput(start.positions(), compared.listReadableSplits(), read);
      }
      return start.positions();
    }
  }

  /** Lists the offsets before {@code starts} that still exist, and that the job may have read. */
  private void addSkippedInput(
      List<SplitPosition> starts, List<SplitPosition> listed, List<SplitPosition> read) {
    Map<SplitId, SplitPosition> listedById = indexPositions(listed);
    Map<SplitId, SplitPosition> readById = indexPositions(read);
    for (SplitPosition start : starts) {
      long earliestOffset = listedById.getOrDefault(start.getId(), start).getNextOffset();
      SplitPosition earlier = readById.get(start.getId());
      long firstOffset = Math.max(earliestOffset, earlier == null ? 0 : earlier.getStartOffset());
      if (!read.isEmpty() && firstOffset < start.getNextOffset()) {
        skippedInput.add(
            InputRepair.describeSplit(start)
                + "offsets %d to %d precede its starting offsets"
                    .formatted(firstOffset, start.getNextOffset() - 1));
      }
    }
  }

  private Source getSource(SourceNode<?> node) {
    return requireNonNull(job.sources().get(node.name()));
  }

  private static Map<SplitId, SplitPosition> indexPositions(List<SplitPosition> positions) {
    return MetadataQueries.indexBySplit(InputPosition.newBuilder().addAllSplits(positions).build());
  }

  private static List<SplitPosition> concatenate(
      List<SplitPosition> first, List<SplitPosition> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  /** A source that was unbounded also gets the splits that it had not discovered yet. */
  private static List<SplitPosition> addEndOffsets(
      SourceNode<?> node, JobDeployment job, List<SplitPosition> own) throws IOException {
    boolean wasBounded = own.stream().anyMatch(SplitPosition::hasEndOffset);
    Map<SplitId, SplitPosition> stored = indexPositions(own);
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
