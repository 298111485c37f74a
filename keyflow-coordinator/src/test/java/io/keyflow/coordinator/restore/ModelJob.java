package io.keyflow.coordinator.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.checkpoint.CheckpointObjectReader;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.RejectedRecordJson;
import io.keyflow.checkpoint.Resubmissions;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Stands in for the workers of a job with one stage. Each time that it processes an event, it
 * applies, holds or rejects it at random, with the origin that a worker would know.
 */
final class ModelJob {
  /** {@code splitName} is empty if the event has lost its origin. */
  record Event(int id, String splitName, long offset, boolean isResubmitted, boolean wasHeld) {}

  /** {@code readIds} are the events that this state has received, or has knowingly skipped. */
  record State(List<Integer> appliedIds, List<Event> heldEvents, Set<Integer> readIds) {}

  private static final State EMPTY_STATE = new State(List.of(), List.of(), Set.of());

  private final RestoreFixture.Services services;
  private final ModelSource source;
  private final RandomGenerator random;
  private final Map<Long, State> statesBySize = new HashMap<>();
  private final List<String> rejectedLines = new ArrayList<>();
  private State state = EMPTY_STATE;

  ModelJob(RestoreFixture.Services services, ModelSource source, RandomGenerator random) {
    this.services = services;
    this.source = source;
    this.random = random;
  }

  State getDurableState(RestoreFixture cluster) {
    return statesBySize.getOrDefault(
        MetadataQueries.getDurableCheckpoint(cluster.getMetadata()).getStateBytes(), EMPTY_STATE);
  }

  /** Retries the held events, processes all resubmissions and input, and completes a checkpoint. */
  void processInput(RestoreFixture cluster, Set<Integer> sentIds) throws IOException {
    State restored = getDurableState(cluster);
    state =
        new State(new ArrayList<>(restored.appliedIds), new ArrayList<>(), new HashSet<>(sentIds));
    rejectedLines.clear();
    restored.heldEvents.forEach(this::processEvent);
    InputPosition input = cluster.getMetadata().getInput();
    for (Resubmission resubmission :
        OutputQueries.listPendingResubmissions(cluster.getMetadata())) {
      CheckpointObjectReader reader = Resubmissions.openResubmission(cluster.store, resubmission);
      reader.readBlocks(
          reader.readIndex(),
          (_, entry, content) ->
              Resubmissions.decodeBlock(content, entry.rawSizeBytes()).stream()
                  .filter(
                      record ->
                          !Resubmissions.isSuperseded(
                              input.getResubmission(), record.getCheckpointId()))
                  .forEach(this::resubmitRecord));
    }
    input.getSplitsList().forEach(this::readSplit);
    statesBySize.put((long) services.heldEventsByStateSize.size(), state);
    completeCheckpoint(cluster, rejectedLines);
  }

  /** Completes a checkpoint with the durable state and positions. */
  void repeatCheckpoint(RestoreFixture cluster) throws IOException {
    Map<String, Long> offsets = new HashMap<>();
    for (SplitPosition split : cluster.getMetadata().getInput().getSplitsList()) {
      offsets.put(split.getId().getSplit(), split.getNextOffset());
    }
    long stateBytes = MetadataQueries.getDurableCheckpoint(cluster.getMetadata()).getStateBytes();
    statesBySize.put((long) services.heldEventsByStateSize.size(), getDurableState(cluster));
    cluster.completeCheckpoint(
        name -> offsets.getOrDefault(name, 0L),
        services.heldEventsByStateSize.get((int) stateBytes),
        OutputRecords.REJECTED_SINK,
        List.of());
  }

  private void completeCheckpoint(RestoreFixture cluster, List<String> lines) throws IOException {
    List<Event> heldEvents = state.heldEvents;
    cluster.completeCheckpoint(
        name -> source.getSplit(name).eventIds.size(),
        visitor -> {
          for (Event event : heldEvents) {
            visitor.visitEvent(formatEvent(event));
          }
        },
        OutputRecords.REJECTED_SINK,
        lines);
  }

  private void readSplit(SplitPosition position) {
    String name = position.getId().getSplit();
    List<Integer> eventIds = source.getSplit(name).eventIds;
    for (int offset = (int) position.getNextOffset(); offset < eventIds.size(); offset++) {
      if (source.getSplit(name).compactedOffsets.contains((long) offset)) {
        continue;
      }
      if (random.nextBoolean()) {
        processEvent(new Event(eventIds.get(offset), name, offset, false, false));
      } else {
        rejectRecord(
            new RejectedRecordJson()
                .addOrigin("input", name, offset)
                .addNumber("timestamp", services.events.getWallMillis())
                .addText("value", eventIds.get(offset).toString()));
      }
    }
  }

  private void resubmitRecord(ResubmittedRecord record) {
    if (record.getStage().isEmpty() && random.nextBoolean()) {
      rejectRecord(Resubmissions.formatFailedRecord(record, "The replay failed"));
    } else {
      int id = Integer.parseInt(record.getValue().toStringUtf8());
      processEvent(new Event(id, record.getPartition(), record.getOffset(), true, false));
    }
  }

  private void processEvent(Event event) {
    String name = source.splitsByName.containsKey(event.splitName) ? event.splitName : "";
    switch (random.nextInt(4)) {
      case 0 -> state.appliedIds.add(event.id);
      case 1 ->
          rejectRecord(
              formatEvent(
                  new Event(event.id, name, event.offset, event.isResubmitted, event.wasHeld)));
      default ->
          state.heldEvents.add(
              event.wasHeld
                  ? event
                  : new Event(event.id, name, event.offset, event.isResubmitted, true));
    }
  }

  private void rejectRecord(RejectedRecordJson record) {
    rejectedLines.add(new String(record.finishJson().toByteArray(), UTF_8));
  }

  private static RejectedRecordJson formatEvent(Event event) {
    var json = new RejectedRecordJson().addHistory(event.isResubmitted, event.wasHeld);
    if (!event.splitName.isEmpty()) {
      json.addOrigin("input", event.splitName, event.offset);
    }
    return json.addText("stage", "stock")
        .addNumber("timestamp", event.id)
        .addText("key", "key")
        .addText("value", Integer.toString(event.id));
  }
}
