package io.keyflow.coordinator.metadata;

import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.rejected.CountOutput;
import io.keyflow.protocol.rejected.OmitRecords;
import io.keyflow.protocol.rejected.OutputCommand;
import io.keyflow.protocol.rejected.OutputState;
import io.keyflow.protocol.rejected.RemoveRecords;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.protocol.rejected.SinkState;
import java.util.Map;

/** Applies output commands under the conditions that rejected.proto states. */
final class OutputTransitions {
  private OutputTransitions() {}

  /** Changes {@code next}, a copy of {@code current}. Returns false if there is no effect. */
  static boolean applyCommand(
      ClusterMetadata current, OutputCommand command, ClusterMetadata.Builder next) {
    SinkState.Builder sink = OutputQueries.getSinkState(current, command.getSink()).toBuilder();
    switch (command.getBodyCase()) {
      case PUBLISHED_CHECKPOINT_ID ->
          sink.setPublishedCheckpointId(
              Math.max(sink.getPublishedCheckpointId(), command.getPublishedCheckpointId()));
      case STARTED_CHECKPOINT_ID ->
          sink.setStartedCheckpointId(
                  Math.max(sink.getStartedCheckpointId(), command.getStartedCheckpointId()))
              .clearProgressUnverified();
      case PROGRESS_UNVERIFIED -> sink.setProgressUnverified(command.getProgressUnverified());
      case PUBLISHER_EPOCH ->
          sink.setPublisherEpoch(Math.max(sink.getPublisherEpoch(), command.getPublisherEpoch()));
      case SET_ASIDE_CHECKPOINT_ID ->
          sink.setSetAsideCheckpointId(
              Math.max(sink.getSetAsideCheckpointId(), command.getSetAsideCheckpointId()));
      case OMIT_RECORDS -> omitRecords(command.getOmitRecords(), sink);
      case REMOVE_RECORDS -> removeRecords(command.getRemoveRecords(), next.getOutputBuilder());
      case EXPIRED_RESUBMISSION_SEQUENCE ->
          expireResubmissions(
              current, command.getExpiredResubmissionSequence(), next.getOutputBuilder());
      case COUNT_OUTPUT -> countOutput(command.getCountOutput(), next);
      case RETENTION_TIME_MILLIS ->
          next.getOutputBuilder()
              .setRetentionTimeMillis(
                  Math.max(
                      current.getOutput().getRetentionTimeMillis(),
                      command.getRetentionTimeMillis()));
      case BODY_NOT_SET -> {}
    }
    if (!command.getSink().isEmpty()) {
      next.getOutputBuilder().putSinks(command.getSink(), sink.build());
    }
    return !next.build().equals(current);
  }

  /** Records which of a moved log's waiting output its original has published. */
  static void adoptSinkProgress(
      ClusterMetadata current, Map<String, Long> idsBySink, ClusterMetadata.Builder next) {
    long durableId = MetadataQueries.getDurableCheckpointId(current).value();
    idsBySink.forEach(
        (name, publishedId) -> {
          SinkState.Builder sink = OutputQueries.getSinkState(current, name).toBuilder();
          if (publishedId < 0) {
            sink.setProgressUnverified(true);
          } else if (!sink.getProgressUnverified()) {
            sink.setPublishedCheckpointId(
                Math.max(sink.getPublishedCheckpointId(), Math.min(publishedId, durableId)));
          }
          next.getOutputBuilder().putSinks(name, sink.build());
        });
  }

  /** Keeps resubmitted output that its sink still refuses from blocking that sink again. */
  static void setAsideResubmittedOutput(
      ClusterMetadata current, long durableCheckpointId, ClusterMetadata.Builder next) {
    for (Resubmission resubmission : OutputQueries.listPendingResubmissions(current)) {
      for (String sink : resubmission.getSinksList()) {
        next.getOutputBuilder()
            .putSinks(
                sink,
                OutputQueries.getSinkState(current, sink).toBuilder()
                    .setSetAsideCheckpointId(durableCheckpointId)
                    .build());
      }
    }
  }

  private static void omitRecords(OmitRecords command, SinkState.Builder sink) {
    if (command.getPublisherEpoch() == sink.getPublisherEpoch()) {
      sink.setRefusalCheckpointId(command.getCheckpointId())
          .setRefusalObjectName(command.getRefusalObjectName());
    }
  }

  static void removeRecords(RemoveRecords command, OutputState.Builder output) {
    if (command.getBaseVersion() == output.getCatalogVersion()) {
      output
          .setCatalogVersion(command.getCatalogVersion())
          .setCatalogName(command.getCatalogName());
      if (command.hasResubmission()) {
        output.addResubmissions(
            command.getResubmission().toBuilder()
                .setRetentionStartMillis(output.getRetentionTimeMillis()));
      }
    }
  }

  private static void expireResubmissions(
      ClusterMetadata current, long sequence, OutputState.Builder output) {
    long pendingSequence = current.getInput().getResubmission().getSequence();
    while (output.getResubmissionsCount() > 0
        && output.getResubmissions(0).getSequence() <= Math.min(sequence, pendingSequence - 1)) {
      output
          .setExpiredResubmissionSequence(output.getResubmissions(0).getSequence())
          .removeResubmissions(0);
    }
  }

  private static void countOutput(CountOutput command, ClusterMetadata.Builder next) {
    for (CompletedCheckpoint.Builder checkpoint : next.getCheckpointsBuilderList()) {
      if (checkpoint.getCheckpointId() == command.getCheckpointId()) {
        checkpoint.putAllRecordCountsBySink(command.getRecordCountsBySinkMap());
      }
    }
  }
}
