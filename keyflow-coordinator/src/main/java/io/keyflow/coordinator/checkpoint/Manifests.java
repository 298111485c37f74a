package io.keyflow.coordinator.checkpoint;

import io.keyflow.api.evolution.JobSchema;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.metadata.InputPositions;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.protocol.ProtocolVersions;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.CheckpointAcknowledgement;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SinkOutput;
import io.keyflow.protocol.manifest.StageBlocks;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteCheckpoint;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Builds manifests and their summaries. All functions are pure. */
final class Manifests {
  private Manifests() {}

  /**
   * Returns a manifest without objects that has the current attempt, job and input of {@code
   * metadata}.
   */
  static Manifest.Builder createHeader(
      ClusterMetadata metadata, long checkpointId, long triggerTimeMillis) {
    return Manifest.newBuilder()
        .setFormatVersion(ProtocolVersions.MANIFEST_FORMAT)
        .setClusterId(metadata.getClusterId())
        .setCheckpointId(checkpointId)
        .setAttempt(metadata.getAttempt().getNumber())
        .setTriggerTimeMillis(triggerTimeMillis)
        .setJob(metadata.getJob())
        .setInput(metadata.getInput())
        .addAllOwnershipChangeCheckpointIds(metadata.getOwnershipChangeCheckpointIdsList())
        .addAllSinksWithProgress(
            metadata.getOutput().getSinksMap().entrySet().stream()
                .filter(sink -> sink.getValue().getStartedCheckpointId() > 0)
                .map(Map.Entry::getKey)
                .sorted()
                .toList())
        .addAllUnpublishedManifestNames(listUnpublishedManifests(metadata));
  }

  /** Each of these names its own predecessors, so a manifest does not grow in a sink's outage. */
  private static List<String> listUnpublishedManifests(ClusterMetadata metadata) {
    Set<String> coveredSinks = new HashSet<>();
    List<String> names = new ArrayList<>();
    for (CompletedCheckpoint checkpoint :
        MetadataQueries.getUnpublishedCheckpoints(metadata).reversed()) {
      if (coveredSinks.addAll(OutputQueries.listWaitingSinks(metadata, checkpoint))
          || checkpoint.getRecordCountsBySinkCount() == 0) {
        names.add(checkpoint.getManifestName());
      }
    }
    return names.reversed();
  }

  /**
   * Returns {@code header} with the blocks of {@code base} that are still needed, and all that was
   * acknowledged.
   */
  static Manifest mergeAcknowledgements(
      Manifest header,
      Manifest base,
      List<CheckpointAcknowledgement> acknowledgements,
      String leaderFingerprint) {
    List<CheckpointObject> newObjects =
        acknowledgements.stream()
            .filter(CheckpointAcknowledgement::hasObject)
            .map(CheckpointAcknowledgement::getObject)
            .toList();
    Map<String, BitSet> supersededByStage = new HashMap<>();
    JobSchema.fromBytes(header.getJob().getSchema().toByteArray())
        .stages()
        .forEach(stage -> supersededByStage.put(stage.name(), new BitSet()));
    for (CheckpointObject object : newObjects) {
      for (StageBlocks blocks : object.getStagesList()) {
        supersededByStage
            .computeIfAbsent(blocks.getStage(), _ -> new BitSet())
            .or(KeyGroupSets.decode(blocks.getSelfContained()));
      }
    }
    // Until an upgrade has started, the workers can have sinks that the leader's job lacks.
    Map<String, String> sinkUris = new TreeMap<>(base.getSinkUrisMap());
    sinkUris
        .keySet()
        .removeIf(
            name ->
                name.equals(OutputRecords.REJECTED_SINK)
                    || header.getJob().getFingerprint().equals(leaderFingerprint));
    sinkUris.putAll(header.getSinkUrisMap());
    return header.toBuilder()
        .putAllSinkUris(sinkUris)
        .addAllObjects(
            base.getObjectsList().stream()
                .map(object -> removeSupersededBlocks(object, supersededByStage))
                .filter(object -> object.getStagesCount() > 0)
                .toList())
        .addAllObjects(newObjects)
        .setInput(
            InputPositions.mergePositions(
                header.getInput(),
                acknowledgements.stream().map(CheckpointAcknowledgement::getInput).toList()))
        .setStateBytes(
            acknowledgements.stream().mapToLong(CheckpointAcknowledgement::getStateBytes).sum())
        .setRejectedRecordCount(
            base.getRejectedRecordCount()
                + acknowledgements.stream()
                    .mapToLong(CheckpointAcknowledgement::getRejectedRecordCount)
                    .sum())
        .build();
  }

  static String getName(Manifest manifest) {
    return ObjectNames.getManifestName(
        manifest.getClusterId(), manifest.getCheckpointId(), manifest.getAttempt());
  }

  /**
   * Returns the command that commits {@code manifest}, which must be durable under {@code
   * manifestName}.
   */
  static CompleteCheckpoint.Builder createCompletion(
      Manifest manifest, String manifestName, long durationMillis) {
    List<CheckpointObject> ownObjects =
        manifest.getObjectsList().stream()
            .filter(object -> object.getCheckpointId() == manifest.getCheckpointId())
            .toList();
    return CompleteCheckpoint.newBuilder()
        .setInput(manifest.getInput())
        .setCheckpoint(
            CompletedCheckpoint.newBuilder()
                .setCheckpointId(manifest.getCheckpointId())
                .setAttempt(manifest.getAttempt())
                .setManifestName(manifestName)
                .setTriggerTimeMillis(manifest.getTriggerTimeMillis())
                .setDurationMillis(durationMillis)
                .setSizeBytes(ownObjects.stream().mapToLong(CheckpointObject::getSizeBytes).sum())
                .setStateBytes(manifest.getStateBytes())
                .setOutputRecordCount(
                    ownObjects.stream()
                        .flatMap(object -> object.getOutputsList().stream())
                        .mapToLong(SinkOutput::getRecordCount)
                        .sum())
                .putAllRecordCountsBySink(OutputQueries.countOutput(manifest))
                .setRejectedRecordCount(manifest.getRejectedRecordCount()));
  }

  private static CheckpointObject removeSupersededBlocks(
      CheckpointObject object, Map<String, BitSet> supersededByStage) {
    CheckpointObject.Builder remaining = object.toBuilder().clearStages().clearOutputs();
    for (StageBlocks blocks : object.getStagesList()) {
      BitSet needed = KeyGroupSets.decode(blocks.getKeyGroups());
      // A stage that an upgrade has removed needs none of its blocks.
      needed.andNot(supersededByStage.getOrDefault(blocks.getStage(), needed));
      if (!needed.isEmpty()) {
        BitSet selfContained = KeyGroupSets.decode(blocks.getSelfContained());
        selfContained.and(needed);
        remaining.addStages(
            blocks.toBuilder()
                .setKeyGroups(KeyGroupSets.encode(needed))
                .setSelfContained(KeyGroupSets.encode(selfContained)));
      }
    }
    return remaining.build();
  }
}
