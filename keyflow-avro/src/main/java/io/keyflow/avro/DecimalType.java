package io.keyflow.avro;

import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.Schema.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.avro.Conversions;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a number and Avro's {@code decimal}. Kafka Connect also writes decimals that
 * Avro's parser ignores, such as those with a negative scale or one above the precision. Only their
 * scale has a meaning.
 */
record DecimalType(Schema schema, int scale) {
  private static final int MAX_BYTES = 400;

  /** Exceeds the number of digits in {@link #MAX_BYTES}. */
  private static final int MAX_DIGIT_COUNT = 1000;

  /** Returns null unless the bytes of {@code schema} stand for a number in {@code type}. */
  static @Nullable DecimalType findType(Schema schema, JavaType type) {
    if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
      return new DecimalType(schema, decimal.getScale());
    }
    if (type.getKind() == Kind.BYTES
        || (schema.getType() != Schema.Type.BYTES && schema.getType() != Schema.Type.FIXED)
        || !"decimal".equals(schema.getProp(LogicalType.LOGICAL_TYPE_PROP))) {
      return null;
    }
    return switch (schema.getObjectProp("scale")) {
      case null -> new DecimalType(schema, 0);
      case Integer scale -> new DecimalType(schema, scale);
      default -> null;
    };
  }

  BigDecimal readNumber(byte[] unscaled) {
    if (unscaled.length > MAX_BYTES) {
      throw new DecodeException(
          "A decimal has %d bytes, the limit is %d".formatted(unscaled.length, MAX_BYTES));
    }
    return new BigDecimal(new BigInteger(unscaled), scale);
  }

  /** Returns Avro's generic form of {@code number}, or throws if that would change it. */
  Object convertNumber(BigDecimal number) {
    boolean isFixed = schema.getType() == Schema.Type.FIXED;
    if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
      var conversion = new Conversions.DecimalConversion();
      return isFixed
          ? conversion.toFixed(number, schema, decimal)
          : conversion.toBytes(number, schema, decimal);
    }
    if (Math.abs((long) scale - number.scale()) > MAX_DIGIT_COUNT) {
      throw new IllegalArgumentException(
          "A decimal with the scale %d cannot hold %s".formatted(scale, number));
    }
    byte[] unscaled = number.setScale(scale).unscaledValue().toByteArray();
    int capacity = isFixed ? schema.getFixedSize() : MAX_BYTES;
    if (unscaled.length > capacity) {
      throw new IllegalArgumentException(
          "The decimal %s needs %d bytes, the limit is %d"
              .formatted(number, unscaled.length, capacity));
    }
    if (!isFixed) {
      return ByteBuffer.wrap(unscaled);
    }
    byte[] padded = new byte[capacity];
    Arrays.fill(padded, (byte) (number.signum() < 0 ? -1 : 0));
    System.arraycopy(unscaled, 0, padded, capacity - unscaled.length, unscaled.length);
    return new GenericData.Fixed(schema, padded);
  }
}
