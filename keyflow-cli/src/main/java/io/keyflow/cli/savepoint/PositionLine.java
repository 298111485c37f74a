package io.keyflow.cli.savepoint;

import com.google.protobuf.InvalidProtocolBufferException;
import io.keyflow.coordinator.restore.SplitOffset;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * One line of a positions file. Only an import uses more than {@code offset}. Each line repeats the
 * last two components, so that removing a line loses only its own partition.
 *
 * @param isRemoved whether the exported job no longer had the source
 * @param details the stored position, if its offset does not suffice
 * @param watermarks only their event times
 */
record PositionLine(
    SplitOffset offset,
    boolean isRemoved,
    Optional<SplitPosition> details,
    List<StageWatermark> watermarks,
    Optional<RejectedRecordsLink> rejectedRecords) {

  /** Throws {@link IllegalArgumentException} if {@code json} is invalid. */
  static PositionLine parseJson(JsonNode json) {
    JsonNode removed = json instanceof ObjectNode object ? object.remove("removed") : null;
    SplitOffset offset = SplitOffset.parseJson(json);
    if (removed != null && !(removed.isBoolean() && json.has("details"))) {
      throw new IllegalArgumentException(
          "removed is %s, expected a boolean on a line with details".formatted(removed));
    }
    return new PositionLine(
        offset,
        removed != null && removed.asBoolean(),
        json.optional("details").map(details -> parseDetails(details, offset)),
        json.optional("watermarks").map(PositionLine::parseWatermarks).orElse(List.of()),
        json.optional("rejected_records").map(PositionLine::parseLink));
  }

  ObjectNode toJson() {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("source", offset.source())
            .put("partition", offset.partition())
            .put("offset", offset.offset());
    if (isRemoved) {
      json.put("removed", true);
    }
    for (StageWatermark stage : watermarks) {
      ObjectNode times = json.withObjectProperty("watermarks").putObject(stage.getStage());
      if (stage.getEventTimeMillis() != Long.MIN_VALUE) {
        times.put("event_time", stage.getEventTimeMillis());
      }
      if (stage.hasInputEndMillis()) {
        // As a string, so that a tool with floating-point numbers keeps Long.MIN_VALUE.
        times.put("input_end", Long.toString(stage.getInputEndMillis()));
      }
    }
    rejectedRecords.ifPresent(
        link ->
            json.putObject("rejected_records")
                .put("count", link.count())
                .put("savepoint", link.savepointUri())
                .put("checkpoint_id", link.checkpointId()));
    details.ifPresent(
        split ->
            json.put(
                "details",
                Base64.getEncoder()
                    .encodeToString(split.toBuilder().clearId().build().toByteArray())));
    return json;
  }

  private static SplitPosition parseDetails(JsonNode json, SplitOffset offset) {
    try {
      return SplitPosition.parseFrom(Base64.getDecoder().decode(requireString(json, "details")))
          .toBuilder()
          .setId(SplitId.newBuilder().setSource(offset.source()).setSplit(offset.partition()))
          .build();
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "details is damaged, expected the string of `keyflow inspect --positions`", e);
    }
  }

  private static List<StageWatermark> parseWatermarks(JsonNode json) {
    if (!json.isObject()) {
      throw new IllegalArgumentException("watermarks is %s, expected an object".formatted(json));
    }
    List<StageWatermark> watermarks = new ArrayList<>();
    for (var stage : json.properties()) {
      JsonNode times = stage.getValue();
      checkFields(times, "the watermark of " + stage.getKey(), List.of("event_time", "input_end"));
      var watermark =
          StageWatermark.newBuilder()
              .setStage(stage.getKey())
              .setEventTimeMillis(
                  times.has("event_time") ? requireLong(times, "event_time") : Long.MIN_VALUE);
      if (times.has("input_end")) {
        watermark.setInputEndMillis(
            Long.parseLong(requireString(times.path("input_end"), "input_end")));
      }
      watermarks.add(watermark.build());
    }
    return watermarks;
  }

  private static RejectedRecordsLink parseLink(JsonNode json) {
    checkFields(json, "rejected_records", List.of("count", "savepoint", "checkpoint_id"));
    return new RejectedRecordsLink(
        requireLong(json, "count"),
        requireString(json.path("savepoint"), "savepoint"),
        requireLong(json, "checkpoint_id"));
  }

  private static void checkFields(JsonNode json, String name, List<String> fieldNames) {
    if (!json.isObject() || !fieldNames.containsAll(json.propertyNames())) {
      throw new IllegalArgumentException(
          "%s is %s, expected an object with %s".formatted(name, json, fieldNames));
    }
  }

  private static long requireLong(JsonNode object, String name) {
    JsonNode value = object.path(name);
    if (!value.isIntegralNumber() || !value.canConvertToLong()) {
      throw new IllegalArgumentException("%s is '%s', expected an integer".formatted(name, value));
    }
    return value.asLong();
  }

  private static String requireString(JsonNode value, String name) {
    if (!value.isString()) {
      throw new IllegalArgumentException("%s is '%s', expected a string".formatted(name, value));
    }
    return value.asString();
  }
}
