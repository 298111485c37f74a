package io.keyflow.coordinator.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Shortens rejected records. The checkpoint store always has the whole record. */
final class RecordPreviews {
  /** Below Kafka's default limit of 1 MiB per request. */
  private static final int MAX_DEAD_LETTER_BYTES = 900_000;

  private static final int MAX_STRING_LENGTH = 512;
  private static final JsonMapper JSON =
      new JsonMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
              .build());

  private RecordPreviews() {}

  /** Returns the JSON object with long strings cut and, in that case, {@code "truncated": true}. */
  static JsonNode createPreview(String jsonObject) {
    ObjectNode record = JSON.readValue(jsonObject, ObjectNode.class);
    for (String name : List.copyOf(record.propertyNames())) {
      JsonNode value = record.path(name);
      if (value.isString() && value.asString().codePoints().count() > MAX_STRING_LENGTH) {
        String text = value.asString();
        record
            .put(name, text.substring(0, text.offsetByCodePoints(0, MAX_STRING_LENGTH)))
            .put("truncated", true);
      }
    }
    return record;
  }

  /** Keeps a record that a dead-letter sink would always refuse from blocking all later output. */
  static byte[] limitDeadLetterSize(byte[] jsonObject) {
    return jsonObject.length <= MAX_DEAD_LETTER_BYTES
        ? jsonObject
        : JSON.writeValueAsBytes(createPreview(new String(jsonObject, UTF_8)));
  }
}
