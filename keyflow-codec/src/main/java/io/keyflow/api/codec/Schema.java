package io.keyflow.api.codec;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Describes the binary form of a {@link Codec}. Equal schemas have the same binary form.
 *
 * @param names the field names of a record, the constants of an enum, or the format identifier of
 *     an opaque type
 * @param children the field types of a record, the key and value types of a map, or the element
 *     type of another container
 * @param converterName the simple name of the {@link FieldConverter} that interprets the binary
 *     form, or empty. It does not count for equality
 * @param formerNames the names in {@link RenamedFrom} of the field that has this type. They do not
 *     count for equality
 * @param isSet whether the elements of a list must be distinct. It does not count for equality, and
 *     a stored schema lacks it
 */
public record Schema(
    Kind kind,
    List<String> names,
    List<Schema> children,
    String converterName,
    List<String> formerNames,
    boolean isSet) {
  /** Type constructors. Checkpoints store these names. */
  public enum Kind {
    BOOLEAN,
    INT,
    LONG,
    DOUBLE,
    STRING,
    NUMBER,
    ENUM,
    RECORD,
    OPTIONAL,
    LIST,
    MAP,
    OPAQUE,
    FLOAT,
    BYTES,
    /** Any JSON value, stored as its text. */
    JSON,
    /** A sealed interface. Its names are those of its records, followed by the discriminator. */
    UNION
  }

  public Schema {
    names = List.copyOf(names);
    children = List.copyOf(children);
    formerNames = List.copyOf(formerNames);
  }

  /** Creates the schema of a type that is not a set. */
  public Schema(
      Kind kind,
      List<String> names,
      List<Schema> children,
      String converterName,
      List<String> formerNames) {
    this(kind, names, children, converterName, formerNames, false);
  }

  /** Creates the schema of a type that is not that of a renamed field. */
  public Schema(Kind kind, List<String> names, List<Schema> children, String converterName) {
    this(kind, names, children, converterName, List.of());
  }

  /** Creates the schema of a type without a converter. */
  public Schema(Kind kind, List<String> names, List<Schema> children) {
    this(kind, names, children, "");
  }

  /** Returns the schema of a scalar or container type. */
  public static Schema of(Kind kind, Schema... children) {
    return new Schema(kind, List.of(), List.of(children));
  }

  /** Returns the schema of a custom codec. It is compatible only with an equal {@code formatId}. */
  public static Schema ofOpaque(String formatId) {
    return new Schema(Kind.OPAQUE, List.of(formatId), List.of());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Schema schema
        && kind == schema.kind
        && names.equals(schema.names)
        && children.equals(schema.children);
  }

  @Override
  public int hashCode() {
    return Objects.hash(kind, names, children);
  }

  @Override
  public String toString() {
    List<String> parameters = new ArrayList<>(children.isEmpty() ? names : List.of());
    for (int index = 0; index < children.size(); index++) {
      parameters.add((names.isEmpty() ? "" : names.get(index) + ": ") + children.get(index));
    }
    String typeName = kind.name().toLowerCase(Locale.ROOT);
    return parameters.isEmpty() ? typeName : typeName + "<" + String.join(", ", parameters) + ">";
  }
}
