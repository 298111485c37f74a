package io.keyflow.api.evolution;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.codec.Schema.Kind;
import io.keyflow.api.evolution.StateSchema.Conversion;
import java.util.Arrays;
import java.util.List;

/**
 * Converts the keys of a map state whose key type has changed. A key is always stored in the oldest
 * version that can represent it, so it has one stored form, whichever job wrote it.
 *
 * <p>A key of version 0 is stored as it is. Any other follows the zero value of version 0 and its
 * version number. No key of version 0 starts so, because encodings are self-delimiting. Immutable.
 */
public final class MapKeyConverter implements StoredKeyFormat {
  /** {@code from} has the field names of {@code to}. */
  private record Step(Schema from, Schema to, ValueConverter converter) {}

  private final List<Step> steps;
  private final byte[] prefix;

  /** Creates the converter for {@link StateSchema#keyConversions}, which must not be empty. */
  public MapKeyConverter(List<Conversion> conversions) {
    steps =
        conversions.stream()
            .map(
                conversion ->
                    new Step(
                        RenamedFields.applyRenames(conversion.from(), conversion.to()),
                        conversion.to(),
                        conversion.createPlan()))
            .toList();
    var zeroValue = new ByteWriter();
    BinaryForms.writeZeroValue(conversions.getFirst().from(), zeroValue);
    prefix = zeroValue.toByteArray();
  }

  @Override
  public byte[] toStoredKey(byte[] currentKey) {
    byte[] key = currentKey;
    for (int version = steps.size(); version > 0; version--) {
      Step step = steps.get(version - 1);
      var earlier = new ByteWriter();
      if (!tryNarrow(step.to(), step.from(), new ByteReader(key), earlier)
          || !Arrays.equals(convert(step, earlier.toByteArray()), key)) {
        var stored = new ByteWriter();
        stored.writeBytes(prefix);
        stored.writeVarInt(version);
        stored.writeBytes(key);
        return stored.toByteArray();
      }
      key = earlier.toByteArray();
    }
    return key;
  }

  @Override
  public byte[] toCurrentKey(byte[] storedKey) {
    byte[] key = storedKey;
    int version = 0;
    if (key.length > prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)) {
      var input = new ByteReader().wrap(key, prefix.length, key.length - prefix.length);
      version = input.readVarInt();
      key = input.readBytes(input.getRemaining());
    }
    if (version < 0 || version > steps.size()) {
      throw new DecodeException(
          "A stored map key has version %d, expected at most %d".formatted(version, steps.size()));
    }
    for (Step step : steps.subList(version, steps.size())) {
      key = convert(step, key);
    }
    return key;
  }

  private static byte[] convert(Step step, byte[] key) {
    var output = new ByteWriter();
    step.converter().convert(new ByteReader(key), output);
    return output.toByteArray();
  }

  /**
   * Writes the only value of {@code earlier} that may convert to the value in {@code input}, or
   * returns false if there is none.
   */
  private static boolean tryNarrow(
      Schema later, Schema earlier, ByteReader input, ByteWriter output) {
    if (later.kind() == Kind.OPTIONAL && earlier.kind() != Kind.OPTIONAL) {
      return input.readBoolean() && tryNarrow(later.children().getFirst(), earlier, input, output);
    }
    if (later.kind() == Kind.DOUBLE && earlier.kind() == Kind.FLOAT) {
      Codecs.of(Float.class).encode(Float.valueOf(Double.toString(input.readDouble())), output);
      return true;
    }
    return switch (later.kind()) {
      case ENUM, UNION -> tryNarrowAlternative(later, earlier, input, output);
      case RECORD -> tryNarrowRecord(later, earlier, input, output);
      case OPTIONAL, LIST, MAP -> tryNarrowContainer(later, earlier, input, output);
      default -> {
        BinaryForms.copyValue(later, input, output);
        yield true;
      }
    };
  }

  private static boolean tryNarrowAlternative(
      Schema later, Schema earlier, ByteReader input, ByteWriter output) {
    List<String> names = BinaryForms.getMemberNames(later);
    int index = input.readVarInt();
    // An alternative that a later job has appended is beyond the names.
    int earlierIndex =
        index < names.size() ? BinaryForms.getMemberNames(earlier).indexOf(names.get(index)) : -1;
    if (earlierIndex < 0) {
      return false;
    }
    output.writeVarInt(earlierIndex);
    return later.kind() == Kind.ENUM
        || tryNarrow(
            later.children().get(index), earlier.children().get(earlierIndex), input, output);
  }

  private static boolean tryNarrowRecord(
      Schema later, Schema earlier, ByteReader input, ByteWriter output) {
    var fields = new byte[earlier.children().size()][];
    var field = new ByteWriter();
    for (int index = 0; index < later.children().size(); index++) {
      Schema type = later.children().get(index);
      int earlierIndex = earlier.names().indexOf(later.names().get(index));
      field.reset();
      if (!tryNarrow(
          type, earlierIndex < 0 ? type : earlier.children().get(earlierIndex), input, field)) {
        return false;
      }
      if (earlierIndex >= 0) {
        fields[earlierIndex] = field.toByteArray();
      }
    }
    Arrays.stream(fields).forEach(output::writeBytes);
    return true;
  }

  private static boolean tryNarrowContainer(
      Schema later, Schema earlier, ByteReader input, ByteWriter output) {
    int entryCount = input.readVarInt();
    output.writeVarInt(entryCount);
    for (int entryIndex = 0; entryIndex < entryCount; entryIndex++) {
      for (int index = 0; index < later.children().size(); index++) {
        if (!tryNarrow(later.children().get(index), earlier.children().get(index), input, output)) {
          return false;
        }
      }
    }
    return true;
  }
}
