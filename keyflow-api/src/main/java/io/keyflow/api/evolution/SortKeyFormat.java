package io.keyflow.api.evolution;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.codec.Schema.Kind;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Stores the keys of a sorted map so that the unsigned order of their bytes is the order of their
 * values. The form follows from the schema alone, so backups and exports need no class of the job.
 * docs/formats/state.md describes it. Immutable.
 *
 * <p>Invariant: no stored key is a prefix of another.
 */
public final class SortKeyFormat implements StoredKeyFormat {
  /** The ordered form of one type. */
  interface Field {
    /** Converts the next value of {@code input} from the form of its codec. */
    void writeStored(ByteReader input, ByteWriter output);

    /** The inverse of {@link #writeStored}. */
    void writeCurrent(ByteReader input, ByteWriter output);

    /** Appends the stored form of the first scalar, whose text is {@code text}. */
    void writePrefix(String text, ByteWriter output);
  }

  private record RecordField(List<Field> fields) implements Field {
    @Override
    public void writeStored(ByteReader input, ByteWriter output) {
      for (Field field : fields) {
        field.writeStored(input, output);
      }
    }

    @Override
    public void writeCurrent(ByteReader input, ByteWriter output) {
      for (Field field : fields) {
        field.writeCurrent(input, output);
      }
    }

    @Override
    public void writePrefix(String text, ByteWriter output) {
      fields.getFirst().writePrefix(text, output);
    }
  }

  private record OptionalField(Field content) implements Field {
    @Override
    public void writeStored(ByteReader input, ByteWriter output) {
      if (copyPresenceFlag(input, output)) {
        content.writeStored(input, output);
      }
    }

    @Override
    public void writeCurrent(ByteReader input, ByteWriter output) {
      if (copyPresenceFlag(input, output)) {
        content.writeCurrent(input, output);
      }
    }

    @Override
    public void writePrefix(String text, ByteWriter output) {
      output.writeBoolean(true);
      content.writePrefix(text, output);
    }

    private static boolean copyPresenceFlag(ByteReader input, ByteWriter output) {
      boolean isPresent = input.readBoolean();
      output.writeBoolean(isPresent);
      return isPresent;
    }
  }

  private static final int INITIAL_KEY_BYTES = 64;

  private final Field root;

  /**
   * Creates the format.
   *
   * @throws IllegalArgumentException if a part of {@code keySchema} has no order
   */
  public SortKeyFormat(String stateName, Schema keySchema) {
    root = createField(stateName, keySchema);
  }

  @Override
  public byte[] toStoredKey(byte[] currentKey) {
    var output = new ByteWriter(INITIAL_KEY_BYTES);
    root.writeStored(new ByteReader(currentKey), output);
    return output.toByteArray();
  }

  @Override
  public byte[] toCurrentKey(byte[] storedKey) {
    var output = new ByteWriter(INITIAL_KEY_BYTES);
    root.writeCurrent(new ByteReader(storedKey), output);
    return output.toByteArray();
  }

  /**
   * Returns the start of the stored keys whose value, or whose first field, is {@code text}.
   *
   * @throws DecodeException if {@code text} is not of that type
   */
  public byte[] parsePrefix(String text) {
    var output = new ByteWriter(INITIAL_KEY_BYTES);
    root.writePrefix(text, output);
    return output.toByteArray();
  }

  /** Returns whether every key of {@code stored} has the same stored form in {@code current}. */
  static boolean keepsStoredKeys(Schema stored, Schema current) {
    return BinaryForms.keepsBytes(stored, current) && hasSameTextTypes(stored, current);
  }

  private static boolean hasSameTextTypes(Schema stored, Schema current) {
    return (stored.kind() != Kind.STRING || stored.names().equals(current.names()))
        && IntStream.range(0, stored.children().size())
            .allMatch(
                index ->
                    hasSameTextTypes(stored.children().get(index), current.children().get(index)));
  }

  private static Field createField(String stateName, Schema type) {
    if (type.kind() == Kind.OPTIONAL) {
      return new OptionalField(createField(stateName, type.children().getFirst()));
    }
    if (type.kind() == Kind.RECORD && !type.children().isEmpty()) {
      return new RecordField(
          type.children().stream().map(child -> createField(stateName, child)).toList());
    }
    Field scalar = OrderedScalars.findField(type);
    if (scalar == null) {
      throw new IllegalArgumentException(
          ("The keys of sorted map '%s' contain the type %s, which has no order. Use booleans,"
                  + " numbers, strings, byte arrays, enums, UUID, Instant, Duration, local dates"
                  + " and times, or a record of these.")
              .formatted(stateName, type));
    }
    return scalar;
  }
}
