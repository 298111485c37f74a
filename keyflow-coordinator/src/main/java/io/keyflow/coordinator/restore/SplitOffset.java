package io.keyflow.coordinator.restore;

import com.fasterxml.jackson.annotation.JsonCreator;
import io.keyflow.protocol.manifest.ImportedOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * An input position in the form that operators read and write: one line of a positions file.
 *
 * @param partition a split ID, such as {@code scans-3} or a file name, or a partition's number
 * @param offset that of the next record to read
 */
public record SplitOffset(String source, String partition, long offset) {
  private static final List<String> FIELD_NAMES = List.of("source", "partition", "offset");

  /** Only an import needs these fields of a line. A restored state has its own values. */
  private static final Set<String> IMPORT_FIELD_NAMES =
      Set.of("details", "watermarks", "rejected_records");

  public static SplitOffset fromMessage(ImportedOffset message) {
    return new SplitOffset(message.getSource(), message.getPartition(), message.getOffset());
  }

  public ImportedOffset toMessage() {
    return ImportedOffset.newBuilder()
        .setSource(source)
        .setPartition(partition)
        .setOffset(offset)
        .build();
  }

  /** Converts {@code json} without coercion, so that an offset such as 1.5 is refused. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static SplitOffset parseJson(JsonNode json) {
    if (!json.isObject()) {
      throw new IllegalArgumentException(
          "the position has the type %s, expected one object on each line"
              .formatted(json.getNodeType()));
    }
    Set<String> names = new HashSet<>(json.propertyNames());
    names.removeAll(IMPORT_FIELD_NAMES);
    if (!names.equals(Set.copyOf(FIELD_NAMES))) {
      throw new IllegalArgumentException(
          "the position has the fields %s, expected an object with %s"
              .formatted(json.propertyNames(), FIELD_NAMES));
    }
    JsonNode source = json.path("source");
    JsonNode partition = json.path("partition");
    JsonNode offset = json.path("offset");
    if (!source.isString()) {
      throw new IllegalArgumentException("source is %s, expected a string".formatted(source));
    }
    if (!partition.isString() && !partition.isIntegralNumber()) {
      throw new IllegalArgumentException(
          "partition is %s, expected a string or an integer".formatted(partition));
    }
    if (!offset.isIntegralNumber() || !offset.canConvertToLong() || offset.asLong() < 0) {
      throw new IllegalArgumentException(
          "offset is %s, expected an integer of at least 0".formatted(offset));
    }
    return new SplitOffset(source.asString(), partition.asString(), offset.asLong());
  }
}
