package io.keyflow.api.connector;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where a source that has no position yet starts to read. The leader resolves it once, for the
 * splits that exist then. Later splits start at their beginning. If it cannot be resolved, the job
 * does not start, and status or the deployment names the cause.
 */
public sealed interface StartingOffsets {
  /** The first record that each split still has. This is the default. */
  static StartingOffsets earliest() {
    return new Earliest();
  }

  /** The end of each split. */
  static StartingOffsets latest() {
    return new Latest();
  }

  /** Each split's first record whose timestamp is at least {@code time}, or else its end. */
  static StartingOffsets timestamp(Instant time) {
    return new Timestamp(time);
  }

  /** The offsets of a consumer group, which must have one for each split that has records. */
  static StartingOffsets committed(String groupId) {
    return new Committed(groupId);
  }

  /**
   * The next offset of each split that has records. A key's {@code toString()} is the split's ID or
   * the partition's number, so it may be a string, an integer or Kafka's {@code TopicPartition}.
   */
  static StartingOffsets offsets(Map<?, ? extends Number> offsetsByPartition) {
    Map<String, Long> offsets = new TreeMap<>();
    offsetsByPartition.forEach(
        (partition, offset) -> {
          if (offsets.put(partition.toString(), offset.longValue()) != null) {
            throw new IllegalArgumentException(
                "offsetsByPartition lists partition '%s' twice".formatted(partition));
          }
        });
    return new Explicit(offsets);
  }

  /** See {@link #earliest}. */
  record Earliest() implements StartingOffsets {}

  /** See {@link #latest}. */
  record Latest() implements StartingOffsets {}

  /** See {@link #timestamp}. */
  record Timestamp(Instant time) implements StartingOffsets {
    public Timestamp {
      requireNonNull(time, "time must not be null");
    }
  }

  /** See {@link #committed}. */
  record Committed(String groupId) implements StartingOffsets {
    public Committed {
      if (groupId.isBlank()) {
        throw new IllegalArgumentException("groupId is blank, expected a consumer group's ID");
      }
    }
  }

  /** See {@link #offsets}. */
  record Explicit(Map<String, Long> offsetsByPartition) implements StartingOffsets {
    public Explicit {
      offsetsByPartition = Collections.unmodifiableMap(new TreeMap<>(offsetsByPartition));
    }
  }
}
