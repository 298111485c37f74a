package io.keyflow.operators;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.Schema;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Learns which field of one input's events the function uses as the key of one map, so that the
 * entry can be prefetched before the function runs. A wrong prediction only wastes a load.
 *
 * <p>Thread ownership: the keyed task.
 */
final class MapKeyPredictor {
  private static final int NO_FIELD = -1;

  private final int slot;

  /** The scalar fields of an event, up to the first field of another kind. */
  private final Schema.Kind[] fieldKinds;

  private final ByteReader input = new ByteReader();
  private int keyFieldIndex = NO_FIELD;
  private boolean isSchemaCorrect = true;

  MapKeyPredictor(Schema eventSchema, int slot) {
    this.slot = slot;
    fieldKinds =
        flattenFields(eventSchema)
            .takeWhile(MapKeyPredictor::isSkippable)
            .toArray(Schema.Kind[]::new);
  }

  int getSlot() {
    return slot;
  }

  /** Predicts the first field that equals {@code mapKey} in this encoded event, or none. */
  void observeMapKey(byte[] event, int offset, int length, byte[] mapKey) {
    input.wrap(event, offset, length);
    for (keyFieldIndex = 0; isSchemaCorrect && keyFieldIndex < fieldKinds.length; keyFieldIndex++) {
      int start = skipField(keyFieldIndex);
      if (Arrays.equals(event, start, input.getPosition(), mapKey, 0, mapKey.length)) {
        return;
      }
    }
    keyFieldIndex = NO_FIELD;
  }

  /** Returns the range of the predicted field in an encoded event, or null if there is none. */
  @Nullable ByteReader predictMapKey(byte[] event, int offset, int length) {
    if (keyFieldIndex == NO_FIELD) {
      return null;
    }
    input.wrap(event, offset, length);
    int start = offset;
    for (int index = 0; index <= keyFieldIndex; index++) {
      start = skipField(index);
    }
    return input.wrap(event, start, input.getPosition() - start);
  }

  /** Returns the position at which the field starts. */
  private int skipField(int fieldIndex) {
    int start = input.getPosition();
    try {
      switch (fieldKinds[fieldIndex]) {
        case STRING -> input.skipString();
        case DOUBLE -> input.readDouble();
        case BOOLEAN -> input.readBoolean();
        default -> input.readVarLong();
      }
    } catch (DecodeException _) {
      // A custom codec's schema can be wrong. The codec itself decides whether an event is valid.
      isSchemaCorrect = false;
    }
    return start;
  }

  private static Stream<Schema.Kind> flattenFields(Schema schema) {
    return schema.kind() == Schema.Kind.RECORD
        ? schema.children().stream().flatMap(MapKeyPredictor::flattenFields)
        : Stream.of(schema.kind());
  }

  private static boolean isSkippable(Schema.Kind kind) {
    return switch (kind) {
      case BOOLEAN, INT, LONG, DOUBLE, STRING, ENUM -> true;
      case NUMBER, RECORD, OPTIONAL, LIST, MAP, OPAQUE, FLOAT, BYTES, JSON, UNION -> false;
    };
  }
}
