package io.keyflow.coordinator.rejected;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The records that an operator's command concerns: those that meet every given condition.
 *
 * @param ids empty for any ID
 * @param kind one of {@link #KINDS}
 * @param cause a substring of the cause
 */
public record RecordSelection(
    Set<String> ids,
    @Nullable String kind,
    @Nullable String source,
    @Nullable String stage,
    @Nullable String sink,
    @Nullable String key,
    @Nullable String cause) {
  /** A source record or a stage's event that the job has rejected. */
  public static final String REJECTED = "rejected";

  /** An event or a source record whose function keeps failing. */
  public static final String HELD = "held";

  /** An output record that blocks its sink. */
  public static final String REFUSED = "refused";

  /** A refused output record that an operator has set aside. */
  public static final String OUTPUT = "output";

  /** A stored record of which a restore could not tell whether the job produces it again. */
  public static final String AMBIGUOUS = "ambiguous";

  public static final List<String> KINDS = List.of(REJECTED, HELD, REFUSED, OUTPUT, AMBIGUOUS);
  public static final RecordSelection ALL =
      new RecordSelection(Set.of(), null, null, null, null, null, null);

  public RecordSelection {
    ids = Set.copyOf(ids);
    if (kind != null && !KINDS.contains(kind)) {
      throw new IllegalArgumentException("kind is '%s', expected one of %s".formatted(kind, KINDS));
    }
  }

  public boolean includesKind(String recordKind) {
    return kind == null || kind.equals(recordKind);
  }

  /** Returns whether the selection includes {@code record}, as a listing shows it. */
  public boolean matches(JsonNode record) {
    return (ids.isEmpty() || ids.contains(record.path("id").asString("")))
        && matchesField(record, "kind", kind)
        && matchesField(record, "source", source)
        && matchesField(record, "stage", stage)
        && matchesField(record, "sink", sink)
        && matchesField(record, "key", key)
        && (cause == null || record.path("cause").asString("").contains(cause));
  }

  private static boolean matchesField(JsonNode record, String name, @Nullable String expected) {
    return expected == null
        || (record.path(name).isString() && expected.equals(record.path(name).asString()));
  }
}
