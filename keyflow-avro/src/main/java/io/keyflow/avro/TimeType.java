package io.keyflow.avro;

import io.keyflow.api.codec.DecodeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Converts one of Avro's logical time types between its number and ISO 8601 text. */
record TimeType(Temporal origin, ChronoUnit unit, Function<String, Temporal> parser) {
  /** Returns null unless {@code schema} has a logical time type. */
  static @Nullable TimeType findType(Schema schema) {
    String name = schema.getLogicalType() == null ? "" : schema.getLogicalType().getName();
    ChronoUnit unit =
        name.endsWith("-millis")
            ? ChronoUnit.MILLIS
            : name.endsWith("-micros") ? ChronoUnit.MICROS : ChronoUnit.NANOS;
    return switch (name.replaceFirst("-(millis|micros|nanos)$", "")) {
      case "date" -> new TimeType(LocalDate.EPOCH, ChronoUnit.DAYS, LocalDate::parse);
      case "time" -> new TimeType(LocalTime.MIDNIGHT, unit, LocalTime::parse);
      case "timestamp" -> new TimeType(Instant.EPOCH, unit, Instant::parse);
      case "local-timestamp" ->
          new TimeType(LocalDate.EPOCH.atStartOfDay(), unit, LocalDateTime::parse);
      default -> null;
    };
  }

  String formatTime(long count) {
    Temporal time = origin.plus(count, unit);
    if (time instanceof LocalTime && unit.between(origin, time) != count) {
      throw new DecodeException("Expected a time of day, found %d %s".formatted(count, unit));
    }
    return time.toString();
  }

  /** Truncates digits that the unit does not have, toward the past. */
  long parseTime(String text) {
    Temporal time = parser.apply(text);
    long nanos = countTruncatedNanos(time);
    return unit.between(origin, nanos == 0 ? time : time.minus(nanos, ChronoUnit.NANOS));
  }

  /** Returns the number of truncated nanoseconds, plus 1 if the offset of {@code text} is lost. */
  long measureLoss(String text) {
    boolean losesOffset = origin instanceof Instant && !text.endsWith("Z");
    return countTruncatedNanos(parser.apply(text)) + (losesOffset ? 1 : 0);
  }

  private long countTruncatedNanos(Temporal time) {
    return unit.isDateBased()
        ? 0
        : time.getLong(ChronoField.NANO_OF_SECOND) % unit.getDuration().toNanos();
  }
}
