package io.keyflow.coordinator.rejected;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.keyflow.checkpoint.Resubmissions;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Parses and shortens the JSON of stored records, and converts it for a resubmission. */
public final class RecordJson {
  /** Below Kafka's default limit of 1 MiB per request. */
  private static final int MAX_DEAD_LETTER_BYTES = 900_000;

  private static final int MAX_PREVIEW_LENGTH = 512;
  private static final int MAX_PREVIEW_HEADER_COUNT = 32;

  /**
   * Version 0.1.0 recorded a late event's timestamp, and a line's truncation, only in the cause.
   */
  private static final Pattern LATE_EVENT_CAUSE =
      Pattern.compile("Late event: timestamp (-?[0-9]{1,18}) ");

  private static final Pattern COUNTED_EVENT_CAUSE =
      Pattern.compile("Late event: |The event is not replayed, because sliding windows");

  private static final Pattern LONG_LINE_CAUSE =
      Pattern.compile("The line has [0-9]+ bytes, the limit is [0-9]+");

  private static final JsonMapper JSON =
      new JsonMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
              .build());

  private static final String FORMER_CHECKPOINT_IDS = "former_checkpoint_ids";
  private static final String AMBIGUOUS_SINCE = "ambiguous_since";
  private static final String AMBIGUITY_CAUSE =
      "A restore may have repeated this record. If not, replay it with --kind ambiguous. ";
  private static final byte[] KEPT_PREFIX = "{\"kept_by_restore\":".getBytes(UTF_8);

  private RecordJson() {}

  /** Returns a record for any line, so that a damaged one can be listed and deleted. */
  public static ObjectNode parseRecord(byte[] line, int length) {
    try {
      if (JSON.readTree(line, 0, length) instanceof ObjectNode record) {
        return record;
      }
    } catch (JacksonException _) {
      // Reported like any other content that is not an object.
    }
    return JSON.createObjectNode()
        .put("cause", "The stored line is not a JSON object")
        .put("value", new String(line, 0, length, UTF_8))
        .put("truncated", true);
  }

  /**
   * Cuts long strings and lists of headers, in which case it adds {@code "truncated": true}. Omits
   * the binary form of an event.
   */
  public static ObjectNode shortenRecord(ObjectNode record) {
    record.remove(
        List.of(
            "payload_base64",
            "schema_base64",
            "input_names",
            "split_identity",
            "from_replay",
            "was_held"));
    boolean isShortened = shortenStrings(record);
    if (record.get("headers") instanceof ArrayNode headers) {
      while (headers.size() > MAX_PREVIEW_HEADER_COUNT) {
        headers.remove(headers.size() - 1);
        isShortened = true;
      }
      for (JsonNode header : headers) {
        isShortened |= header instanceof ObjectNode object && shortenStrings(object);
      }
    }
    return isShortened ? record.put("truncated", true) : record;
  }

  /** Shortens a record that a dead-letter topic would refuse. The store has the whole record. */
  public static byte[] limitDeadLetterSize(byte[] line) {
    return line.length <= MAX_DEAD_LETTER_BYTES
        ? line
        : JSON.writeValueAsBytes(shortenRecord(parseRecord(line, line.length)));
  }

  /**
   * Returns whether a restore has kept the record, which a dead-letter sink therefore already has.
   */
  public static boolean isKeptRecord(byte[] line) {
    return line.length > KEPT_PREFIX.length
        && Arrays.equals(line, 0, KEPT_PREFIX.length, KEPT_PREFIX, 0, KEPT_PREFIX.length);
  }

  /** Returns the line under which a restore or a savepoint keeps {@code record}. */
  static byte[] formatKeptRecord(ObjectNode record, List<Long> formerCheckpointIds) {
    ObjectNode kept = JSON.createObjectNode().put("kept_by_restore", true);
    kept.setAll(record);
    kept.remove(List.of("id", "kind", "replayable", FORMER_CHECKPOINT_IDS));
    if (!formerCheckpointIds.isEmpty()) {
      formerCheckpointIds.forEach(kept.putArray(FORMER_CHECKPOINT_IDS)::add);
    }
    return JSON.writeValueAsBytes(kept);
  }

  static boolean isAmbiguous(JsonNode record) {
    return record.has(AMBIGUOUS_SINCE);
  }

  /** Notes that the restore of {@code checkpointId} may make the job repeat {@code record}. */
  static void markAmbiguous(ObjectNode record, long checkpointId) {
    if (!record.has(AMBIGUOUS_SINCE)) {
      record.put(AMBIGUOUS_SINCE, checkpointId);
      record.put("cause", AMBIGUITY_CAUSE + record.path("cause").asString(""));
    }
  }

  /** Undoes {@link #markAmbiguous} if that has followed {@code checkpointId}. */
  static void clearLaterAmbiguity(ObjectNode record, long checkpointId) {
    if (record.path(AMBIGUOUS_SINCE).asLong(0) > checkpointId) {
      record.remove(AMBIGUOUS_SINCE);
      record.put("cause", record.path("cause").asString("").replace(AMBIGUITY_CAUSE, ""));
    }
  }

  /** Parses the reader's line, and adds the fields that a listing shows. */
  static ObjectNode describeRecord(
      RejectedFile file, LineReader lines, ResubmissionPosition position) {
    ObjectNode record =
        JSON.createObjectNode()
            .put("id", file.getIdPrefix() + (lines.getLineIndex() + 1))
            .put("kind", file.getKind());
    record.setAll(parseRecord(lines.getLine().getArray(), lines.getLine().getPosition()));
    if (record.has("sink")) {
      record.put("kind", RecordSelection.OUTPUT);
    }
    boolean isUsable =
        isComplete(record) && !Resubmissions.isSuperseded(position, file.checkpointId());
    if (isUsable && record.has(AMBIGUOUS_SINCE)) {
      record.put("kind", RecordSelection.AMBIGUOUS);
    }
    return record.put("replayable", isUsable && !record.has(AMBIGUOUS_SINCE));
  }

  /** Returns a record without a checkpoint ID. */
  static ResubmittedRecord parseLine(byte[] line) {
    return createResubmittedRecord(parseRecord(line, line.length), 0);
  }

  static ResubmittedRecord createResubmittedRecord(JsonNode record, long checkpointId) {
    ResubmittedRecord.Builder resubmission =
        ResubmittedRecord.newBuilder()
            .setCheckpointId(checkpointId)
            .setSource(record.path("source").asString(""))
            .setPartition(record.path("partition").asString(""))
            .setSplitIdentity(record.path("split_identity").asString(""))
            .setFromResubmission(record.has("from_replay"))
            .setOffset(record.path("offset").asLong(0))
            .setStage(record.path("stage").asString(""))
            .setSink(record.path("sink").asString(""))
            .setSinkUri(record.path("sink_uri").asString(""));
    if (record.has("stage")) {
      findBytes(record, "payload").ifPresent(resubmission::setPayload);
      findBytes(record, "schema").ifPresent(resubmission::setSchema);
      resubmission.setInputNames(record.path("input_names").asString(""));
      resubmission.setRenderedWithoutCodec(
          record.has("rendered_without_codec")
              || (!resubmission.hasPayload()
                  && record.path("cause").asString("").contains("worker.function-timeout")));
      resubmission.setLate(
          record.has("late")
              || COUNTED_EVENT_CAUSE.matcher(record.path("cause").asString("")).lookingAt());
    }
    if (record.has("input")) {
      resubmission.setInputIndex(record.path("input").asInt());
    }
    Matcher lateEvent = LATE_EVENT_CAUSE.matcher(record.path("cause").asString(""));
    if (record.has("timestamp")) {
      resubmission.setTimestampMillis(record.path("timestamp").asLong());
    } else if (record.has("stage") && lateEvent.lookingAt()) {
      resubmission.setTimestampMillis(Long.parseLong(requireNonNull(lateEvent.group(1))));
    }
    record
        .path(FORMER_CHECKPOINT_IDS)
        .forEach(id -> resubmission.addFormerCheckpointIds(id.asLong()));
    findBytes(record, "key").ifPresent(resubmission::setKey);
    findBytes(record, "value").ifPresent(resubmission::setValue);
    for (JsonNode header : record.path("headers")) {
      ResubmittedRecord.Header.Builder copy = resubmission.addHeadersBuilder();
      findBytes(header, "name").ifPresent(copy::setName);
      findBytes(header, "value").ifPresent(copy::setValue);
    }
    return resubmission.build();
  }

  /** A result that a stage could not send has no key. */
  static boolean isComplete(JsonNode record) {
    if (record.has("timer")
        || record.has("truncated")
        || record.has("headers_truncated")
        || LONG_LINE_CAUSE.matcher(record.path("cause").asString("")).matches()) {
      return false;
    }
    return record.has("stage")
        ? hasBytes(record, "key") && hasBytes(record, "value")
        : record.has("source") || record.has("sink");
  }

  private static boolean hasBytes(JsonNode record, String name) {
    return record.has(name) || record.has(name + "_base64");
  }

  private static Optional<ByteString> findBytes(JsonNode record, String name) {
    if (record.has(name)) {
      return Optional.of(ByteString.copyFromUtf8(record.path(name).asString()));
    }
    return Optional.ofNullable(record.get(name + "_base64"))
        .map(text -> ByteString.copyFrom(Base64.getDecoder().decode(text.asString())));
  }

  private static boolean shortenStrings(ObjectNode object) {
    boolean isShortened = false;
    for (String name : List.copyOf(object.propertyNames())) {
      JsonNode value = object.path(name);
      String text = value.isString() ? value.asString() : "";
      if (text.codePointCount(0, text.length()) > MAX_PREVIEW_LENGTH) {
        object.put(name, text.substring(0, text.offsetByCodePoints(0, MAX_PREVIEW_LENGTH)));
        isShortened = true;
      }
    }
    return isShortened;
  }
}
