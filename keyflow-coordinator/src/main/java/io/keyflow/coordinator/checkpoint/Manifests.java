package io.keyflow.coordinator.checkpoint;

import io.keyflow.api.evolution.JobSchema;
import io.keyflow.checkpoint.BlockChains;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.SegmentSets;
import io.keyflow.coordinator.metadata.InputPositions;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.protocol.control.CheckpointAcknowledgement;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.ParentManifest;
import io.keyflow.protocol.manifest.SinkOutput;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteCheckpoint;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import java.util.ArrayList;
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
        .setFormatVersion(FeatureLevels.getLevel(metadata).manifestFormat())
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

  static List<CheckpointObject> listObjects(List<CheckpointAcknowledgement> acknowledgements) {
    return acknowledgements.stream()
        .filter(CheckpointAcknowledgement::hasObject)
        .map(CheckpointAcknowledgement::getObject)
        .toList();
  }

  /** See {@link BlockChains#appendObjects}. {@code base} must have no parent. */
  static void appendObjects(
      Manifest.Builder manifest,
      Manifest base,
      List<CheckpointObject> newObjects,
      long deltaBaseId) {
    JobSchema schema = JobSchema.fromBytes(manifest.getJob().getSchema().toByteArray());
    Set<String> stages = new HashSet<>();
    schema.stages().forEach(stage -> stages.add(stage.name()));
    if (base.getObjectsCount() > 0) {
      // An added stage can have the name of one that was dropped after the base.
      schema
          .listStagesAbsentFrom(JobSchema.fromBytes(base.getJob().getSchema().toByteArray()))
          .forEach(stages::remove);
    }
    manifest.addAllObjects(
        BlockChains.appendObjects(base.getObjectsList(), newObjects, deltaBaseId, stages));
  }

  /**
   * Makes {@code manifest} the entry of the checkpoint log that follows {@code base}. It lists only
   * the objects after its parent, which is the latest manifest that has none itself.
   */
  static void appendToLog(
      Manifest.Builder manifest,
      String baseName,
      Manifest base,
      CompletedCheckpoint snapshot,
      List<CheckpointObject> newObjects) {
    ParentManifest.Builder parent =
        base.hasParent()
            ? base.getParent().toBuilder()
            : ParentManifest.newBuilder().setName(baseName).setCheckpointId(base.getCheckpointId());
    if (snapshot.getLogged() && snapshot.getCheckpointId() >= parent.getCheckpointId()) {
      parent
          .setName(snapshot.getSnapshotManifestName())
          .setCheckpointId(snapshot.getCheckpointId());
    }
    manifest.setParent(parent);
    if (base.hasParent()) {
      base.getObjectsList().stream()
          .filter(object -> object.getCheckpointId() > parent.getCheckpointId())
          .filter(object -> object.getStagesCount() > 0)
          .map(BlockChains::removeOutput)
          .forEach(manifest::addObjects);
    }
    manifest.addAllObjects(newObjects);
  }

  /** Returns {@code header} with all that was acknowledged, except the objects. */
  static Manifest.Builder mergeAcknowledgements(
      Manifest header,
      Manifest base,
      List<CheckpointAcknowledgement> acknowledgements,
      String leaderFingerprint) {
    // Until an upgrade has started, the workers can have sinks that the leader's job lacks.
    Map<String, String> sinkUris = new TreeMap<>(base.getSinkUrisMap());
    sinkUris
        .keySet()
        .removeIf(
            name ->
                name.equals(OutputRecords.REJECTED_SINK)
                    || header.getJob().hasCode()
                    || header.getJob().getFingerprint().equals(leaderFingerprint));
    sinkUris.putAll(header.getSinkUrisMap());
    return mergeSegments(header.toBuilder(), acknowledgements)
        .setSegmentGeneration(base.getSegmentGeneration())
        .putAllSinkUris(sinkUris)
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
                    .sum());
  }

  private static Manifest.Builder mergeSegments(
      Manifest.Builder manifest, List<CheckpointAcknowledgement> acknowledgements) {
    acknowledgements.stream()
        .filter(CheckpointAcknowledgement::hasMinPendingSegmentCheckpointId)
        .mapToLong(CheckpointAcknowledgement::getMinPendingSegmentCheckpointId)
        .min()
        .ifPresent(manifest::setMinPendingSegmentCheckpointId);
    return SegmentSets.setSegments(
        manifest,
        SegmentSets.mergeSets(
            acknowledgements.stream().map(CheckpointAcknowledgement::getSegments).toList()));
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
                .setSegmentGeneration(manifest.getSegmentGeneration())
                .setHasSegments(manifest.hasSegments())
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
}
