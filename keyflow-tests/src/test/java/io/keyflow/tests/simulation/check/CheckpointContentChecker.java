package io.keyflow.tests.simulation.check;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.format.Formats;
import io.keyflow.checkpoint.BlockEntry;
import io.keyflow.checkpoint.CheckpointObjectReader;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.operators.StateExporter;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.tests.simulation.workload.AuditStage;
import io.keyflow.tests.simulation.workload.CountingJob;
import io.keyflow.tests.simulation.workload.IndexedStages;
import io.keyflow.tests.simulation.workload.InputEvent;
import io.keyflow.tests.simulation.workload.InputProducer;
import io.keyflow.tests.simulation.workload.TimeoutStages;
import io.keyflow.tests.simulation.workload.Totals;
import io.keyflow.tests.simulation.workload.WindowStages;
import io.keyflow.testsupport.runtime.EventQueue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads a checkpoint from the store and compares it with the input below its offsets (P1, P3, B2,
 * K3, K6).
 */
record CheckpointContentChecker(
    EventQueue events,
    CheckpointStore store,
    InputProducer producer,
    DeploymentChecker deployments,
    IndexChecker indexes) {
  /** A checkpoint that has passed the comparison. */
  record Result(Manifest manifest, CheckpointContent content, List<JsonNode> timeoutEntries) {}

  Result checkContent(String manifestName, long checkpointId) {
    try {
      CheckpointReader reader = CheckpointReader.openCheckpoint(store, manifestName, checkpointId);
      Manifest manifest = reader.getManifest();
      long[] offsets = new long[producer.getEndOffsets().length];
      AttemptHistory.listInputSplits(manifest.getInput())
          .forEach(
              split -> offsets[Integer.parseInt(split.getId().getSplit())] = split.getNextOffset());
      List<InputEvent> heldEvents = new ArrayList<>();
      for (SplitPosition split : manifest.getInput().getSplitsList()) {
        for (HeldRecord record : split.getHeldRecordsList()) {
          InputEvent event =
              parseEvent(JsonMapper.shared().readTree(record.getValue().toByteArray()));
          events.checkInvariant(
              producer.getSourceFaults().mayBeHeld(event),
              () ->
                  "Checkpoint %d holds %s, which is not a bad record"
                      .formatted(checkpointId, event));
          heldEvents.add(event);
        }
      }
      Set<InputEvent> heldRecords = Set.copyOf(heldEvents);
      Map<String, Set<InputEvent>> heldEventsByStage = new HashMap<>();
      List<JsonNode> timeoutEntries = new ArrayList<>();
      JobSchema schema = JobSchema.fromBytes(manifest.getJob().getSchema().toByteArray());
      if (schema.findStage(IndexedStages.TRACKING_STAGE).isPresent()) {
        indexes.checkCheckpoint(
            manifest, name -> readEntries(reader, schema.findStage(name).orElseThrow()));
      }
      for (StageSchema stage : schema.stages()) {
        if (IndexChecker.ownsStage(stage.name())
            || stage.name().startsWith(WindowStages.STAGE_PREFIX)) {
          continue;
        }
        if (stage.name().equals(TimeoutStages.TIMEOUT_STAGE)
            || stage.name().equals(TimeoutStages.LOG_STAGE)) {
          timeoutEntries.addAll(readEntries(reader, stage));
          continue;
        }
        if (stage.name().equals(AuditStage.NAME)) {
          deployments.checkAuditState(checkpointId, readEntries(reader, stage), offsets);
          continue;
        }
        if (stage.name().equals(CountingJob.CALL_STAGE)) {
          List<InputEvent> pendingEvents =
              readEntries(reader, stage).stream()
                  .map(entry -> parseEvent(entry.get("held_event").get("value").get("event")))
                  .filter(event -> !event.isTimerOutput())
                  .toList();
          heldEvents.addAll(pendingEvents);
          heldEventsByStage.put(stage.name(), Set.copyOf(pendingEvents));
          continue;
        }
        int upstreamCount = heldEvents.size();
        Map<String, Totals> stored = readTotals(reader, stage, heldEvents);
        heldEventsByStage.put(
            stage.name(), Set.copyOf(heldEvents.subList(upstreamCount, heldEvents.size())));
        for (String key : producer.getKeys()) {
          Totals actual = stored.getOrDefault(key, Totals.ZERO);
          Totals expected = producer.computeTotals(stage.name(), key, offsets);
          events.checkInvariant(
              actual.equals(expected),
              () ->
                  "P1: checkpoint %d has %s for %s of stage %s, expected %s"
                      .formatted(checkpointId, actual, key, stage.name(), expected));
        }
      }
      long expectedRejectedCount = producer.countMalformedRecords(offsets);
      events.checkInvariant(
          manifest.getRejectedRecordCount() == expectedRejectedCount,
          () ->
              "P3: checkpoint %d counts %d rejected records, expected %d"
                  .formatted(
                      checkpointId, manifest.getRejectedRecordCount(), expectedRejectedCount));
      Map<Integer, Long> offsetsBySplit = new HashMap<>();
      IntStream.range(0, offsets.length)
          .forEach(split -> offsetsBySplit.put(split, offsets[split]));
      return new Result(
          manifest,
          new CheckpointContent(offsetsBySplit, heldRecords, heldEventsByStage),
          timeoutEntries);
    } catch (IOException e) {
      throw new AssertionError(
          "C2: completed checkpoint %d is unreadable".formatted(checkpointId), e);
    }
  }

  /** A durable checkpoint has only output that ended after the previous one (M3). */
  void checkOutputBarriers(Manifest manifest, long previousId) {
    for (CheckpointObject object : manifest.getObjectsList()) {
      if (object.getOutputsCount() == 0) {
        continue;
      }
      try {
        for (BlockEntry block : new CheckpointObjectReader(store, object).readIndex()) {
          events.checkInvariant(
              block.barrierCheckpointId() > previousId,
              () ->
                  "M3: %s repeats output of checkpoint %d: %s"
                      .formatted(object.getName(), previousId, block));
        }
      } catch (IOException e) {
        throw new AssertionError("C2: %s is unreadable".formatted(object.getName()), e);
      }
    }
  }

  /**
   * Counts each pending timer as fired, and each event that this or an earlier stage holds as
   * applied. Adds the stage's own to {@code heldEvents}.
   */
  private static Map<String, Totals> readTotals(
      CheckpointReader reader, StageSchema stage, List<InputEvent> heldEvents) throws IOException {
    Map<String, Totals> totalsByKey = new HashMap<>();
    for (JsonNode entry : readEntries(reader, stage)) {
      if (entry.has("held_event")) {
        heldEvents.add(parseEvent(entry.get("held_event").get("value")));
      } else {
        totalsByKey.merge(
            entry.get("key").asString(),
            entry.has("timer") ? new Totals(0, 0, 1) : parseTotals(entry),
            Totals::add);
      }
    }
    for (InputEvent event : heldEvents) {
      String key = stage.name().equals(CountingJob.KEY_STAGE) ? event.key() : event.group();
      totalsByKey.merge(key, Totals.sumEvents(List.of(event)), Totals::add);
    }
    return totalsByKey;
  }

  /** Returns the keys, timers and held events of a stage, as {@link StateExporter} renders them. */
  static List<JsonNode> readEntries(CheckpointReader reader, StageSchema stage) throws IOException {
    StateExporter exporter = new StateExporter(stage, 0);
    Map<Integer, DetachedKeyGroup> keyGroups = new TreeMap<>();
    List<JsonNode> entries = new ArrayList<>();
    try {
      reader.readState(
          stage.name(),
          KeyGroupRange.toBitSet(List.of(KeyGroupRange.ALL)),
          (checkpointId, entry, content) ->
              keyGroups
                  .computeIfAbsent(entry.keyGroup(), exporter::createDetachedKeyGroup)
                  .applyBlock(checkpointId, content, entry.rawSizeBytes()));
      for (DetachedKeyGroup keyGroup : keyGroups.values()) {
        exporter.exportKeyGroup(
            keyGroup, reader::readSegment, line -> entries.add(JsonMapper.shared().readTree(line)));
      }
    } finally {
      keyGroups.values().forEach(DetachedKeyGroup::close);
    }
    return entries;
  }

  private static Totals parseTotals(JsonNode entry) {
    byte[] json = JsonMapper.shared().writeValueAsBytes(entry.get("states").get("totals"));
    return Totals.parseJson(json, 0, json.length);
  }

  private static InputEvent parseEvent(JsonNode value) {
    byte[] json = JsonMapper.shared().writeValueAsBytes(value);
    return Formats.json(Codecs.of(InputEvent.class)).createDecoder().decode(json, 0, json.length);
  }
}
