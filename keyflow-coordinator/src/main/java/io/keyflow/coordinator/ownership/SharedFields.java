package io.keyflow.coordinator.ownership;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;

/**
 * Adds one serialized field to the messages of many workers. Serializing an assignment for each
 * worker would take time in the square of their count.
 */
public final class SharedFields {
  private SharedFields() {}

  /**
   * Returns what a builder's {@code setUnknownFields} takes. The receiver sees an ordinary field.
   */
  public static UnknownFieldSet encodeField(int fieldNumber, ByteString message) {
    return UnknownFieldSet.newBuilder()
        .addField(
            fieldNumber, UnknownFieldSet.Field.newBuilder().addLengthDelimited(message).build())
        .build();
  }
}
