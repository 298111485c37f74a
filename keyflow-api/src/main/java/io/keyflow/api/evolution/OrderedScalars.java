package io.keyflow.api.evolution;

import static java.time.ZoneOffset.UTC;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.evolution.SortKeyFormat.Field;
import io.keyflow.api.graph.ParameterText;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Year;
import java.time.YearMonth;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The order-preserving, self-delimiting forms of scalar types. Checkpoints store them. */
final class OrderedScalars {
  private record Scalar<T>(
      Codec<T> codec, BiConsumer<T, ByteWriter> writer, Function<ByteReader, T> reader)
      implements Field {
    @Override
    public void writeStored(ByteReader input, ByteWriter output) {
      writer.accept(codec.decode(input), output);
    }

    @Override
    public void writeCurrent(ByteReader input, ByteWriter output) {
      codec.encode(reader.apply(input), output);
    }

    @Override
    public void writePrefix(String text, ByteWriter output) {
      writer.accept(ParameterText.parseValue(codec, text), output);
    }
  }

  private record EnumField(List<String> names) implements Field {
    @Override
    public void writeStored(ByteReader input, ByteWriter output) {
      writeLong(input.readVarInt(), output);
    }

    @Override
    public void writeCurrent(ByteReader input, ByteWriter output) {
      output.writeVarInt((int) readLong(input));
    }

    @Override
    public void writePrefix(String text, ByteWriter output) {
      if (!names.contains(text)) {
        throw new DecodeException(
            "Expected one of %s, found %s".formatted(names, DecodeException.quoteText(text)));
      }
      writeLong(names.indexOf(text), output);
    }
  }

  /** The first byte of the integer 0. Longer integers have higher or lower ones. */
  private static final int ZERO_HEADER = 0x80;

  /** Precedes the two bytes of a character from 0x7F on. */
  private static final int WIDE_CHARACTER = 0x80;

  /** A decimal with more trailing zeros is read back with an exponent. */
  private static final int MAX_PLAIN_ZEROS = 64;

  private OrderedScalars() {}

  /** Returns null if {@code type} is no scalar with an order. */
  static @Nullable Field findField(Schema type) {
    String typeName = type.names().isEmpty() ? "" : type.names().getFirst();
    return switch (type.kind()) {
      case BOOLEAN -> ofLong(Boolean.class, value -> value ? 1 : 0, value -> value != 0);
      case INT, LONG -> ofLong(Long.class, value -> value, value -> value);
      case DOUBLE ->
          ofLong(
              Double.class,
              value -> orderBits(Double.doubleToLongBits(value)),
              bits -> Double.longBitsToDouble(orderBits(bits)));
      case FLOAT ->
          ofLong(
              Float.class,
              value -> orderBits(Double.doubleToLongBits(value)),
              bits -> (float) Double.longBitsToDouble(orderBits(bits)));
      case NUMBER ->
          typeName.equals("integer")
              ? new Scalar<>(
                  Codecs.of(BigInteger.class),
                  (value, output) -> writeDecimal(new BigDecimal(value), output),
                  input -> readDecimal(input).toBigInteger())
              : new Scalar<>(
                  Codecs.of(BigDecimal.class),
                  OrderedScalars::writeDecimal,
                  OrderedScalars::readDecimal);
      case BYTES ->
          new Scalar<>(
              Codecs.of(byte[].class), OrderedScalars::writeBytes, OrderedScalars::readBytes);
      case ENUM -> new EnumField(type.names());
      case STRING -> findTextField(typeName);
      case RECORD, OPTIONAL, LIST, MAP, OPAQUE, JSON, UNION -> null;
    };
  }

  private static @Nullable Field findTextField(String typeName) {
    return switch (typeName) {
      case "" ->
          new Scalar<>(Codecs.STRING, OrderedScalars::writeString, OrderedScalars::readString);
      case "uuid" ->
          new Scalar<>(
              Codecs.of(UUID.class),
              (value, output) -> {
                output.writeLong(Long.reverseBytes(value.getMostSignificantBits()));
                output.writeLong(Long.reverseBytes(value.getLeastSignificantBits()));
              },
              input ->
                  new UUID(
                      Long.reverseBytes(input.readLong()), Long.reverseBytes(input.readLong())));
      case "instant" -> ofInstant(Instant.class, value -> value, value -> value);
      case "local_date_time" ->
          ofInstant(
              LocalDateTime.class,
              value -> value.toInstant(UTC),
              value -> LocalDateTime.ofInstant(value, UTC));
      case "duration" ->
          new Scalar<>(
              Codecs.of(Duration.class),
              (value, output) -> writeTime(value.getSeconds(), value.getNano(), output),
              input -> Duration.ofSeconds(readLong(input), readLong(input)));
      case "local_date" -> ofLong(LocalDate.class, LocalDate::toEpochDay, LocalDate::ofEpochDay);
      case "local_time" -> ofLong(LocalTime.class, LocalTime::toNanoOfDay, LocalTime::ofNanoOfDay);
      case "year" -> ofLong(Year.class, Year::getValue, value -> Year.of((int) value));
      case "year_month" ->
          ofLong(
              YearMonth.class,
              value -> value.getYear() * 12L + value.getMonthValue() - 1,
              value -> YearMonth.of(0, 1).plusMonths(value));
      default -> null;
    };
  }

  private static <T> Field ofLong(
      Class<T> type, ToLongFunction<T> toLong, LongFunction<T> fromLong) {
    return new Scalar<>(
        Codecs.of(type),
        (value, output) -> writeLong(toLong.applyAsLong(value), output),
        input -> fromLong.apply(readLong(input)));
  }

  private static <T> Field ofInstant(
      Class<T> type, Function<T, Instant> toInstant, Function<Instant, T> fromInstant) {
    return new Scalar<>(
        Codecs.of(type),
        (value, output) -> {
          Instant instant = toInstant.apply(value);
          writeTime(instant.getEpochSecond(), instant.getNano(), output);
        },
        input -> fromInstant.apply(Instant.ofEpochSecond(readLong(input), readLong(input))));
  }

  private static void writeTime(long seconds, int nanos, ByteWriter output) {
    writeLong(seconds, output);
    writeLong(nanos, output);
  }

  /** Gives a double's bits the order of {@link Double#compare}. It is its own inverse. */
  private static long orderBits(long bits) {
    return bits ^ ((bits >> 63) & Long.MAX_VALUE);
  }

  private static void writeLong(long value, ByteWriter output) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value : value);
    int byteCount = Math.ceilDiv(bitCount, Byte.SIZE);
    output.writeByte(value < 0 ? ZERO_HEADER - 1 - byteCount : ZERO_HEADER + byteCount);
    for (int index = byteCount - 1; index >= 0; index--) {
      output.writeByte((int) (value >> (index * Byte.SIZE)));
    }
  }

  private static long readLong(ByteReader input) {
    int signedCount = readUnsignedByte(input) - ZERO_HEADER;
    long value = signedCount < 0 ? -1 : 0;
    for (int count = signedCount < 0 ? ~signedCount : signedCount; count > 0; count--) {
      value = (value << Byte.SIZE) | readUnsignedByte(input);
    }
    return value;
  }

  private static void writeString(String value, ByteWriter output) {
    for (int index = 0; index < value.length(); index++) {
      char character = value.charAt(index);
      if (character + 1 < WIDE_CHARACTER) {
        output.writeByte(character + 1);
      } else {
        output.writeByte(WIDE_CHARACTER);
        output.writeByte(character >> Byte.SIZE);
        output.writeByte(character);
      }
    }
    output.writeByte(0);
  }

  private static String readString(ByteReader input) {
    var characters = new char[input.getRemaining()];
    int length = 0;
    for (int code = readUnsignedByte(input); code != 0; code = readUnsignedByte(input)) {
      characters[length++] =
          (char)
              (code < WIDE_CHARACTER
                  ? code - 1
                  : (readUnsignedByte(input) << Byte.SIZE) | readUnsignedByte(input));
    }
    return new String(characters, 0, length);
  }

  private static void writeBytes(byte[] value, ByteWriter output) {
    for (byte element : value) {
      output.writeByte(element);
      if (element == 0) {
        output.writeBoolean(true);
      }
    }
    output.writeByte(0);
    output.writeBoolean(false);
  }

  private static byte[] readBytes(ByteReader input) {
    var value = new ByteWriter(input.getRemaining());
    while (true) {
      byte element = input.readByte();
      if (element == 0 && !input.readBoolean()) {
        return value.toByteArray();
      }
      value.writeByte(element);
    }
  }

  /** Equal numbers have one form, whatever their scale. */
  private static void writeDecimal(BigDecimal value, ByteWriter output) {
    int sign = value.signum();
    writeLong(sign, output);
    if (sign != 0) {
      BigDecimal stripped = value.stripTrailingZeros();
      writeLong(sign * ((long) stripped.precision() - stripped.scale()), output);
      int inversion = sign < 0 ? 0xFF : 0;
      stripped
          .unscaledValue()
          .abs()
          .toString()
          .chars()
          .forEach(digit -> output.writeByte(digit ^ inversion));
      output.writeByte(inversion);
    }
  }

  private static BigDecimal readDecimal(ByteReader input) {
    long sign = readLong(input);
    if (sign == 0) {
      return BigDecimal.ZERO;
    }
    long exponent = sign * readLong(input);
    int inversion = sign < 0 ? 0xFF : 0;
    var digits = new StringBuilder();
    for (int code = readUnsignedByte(input); code != inversion; code = readUnsignedByte(input)) {
      digits.append((char) (code ^ inversion));
    }
    int scale = Math.toIntExact(digits.length() - exponent);
    var magnitude = new BigDecimal(new BigInteger(digits.toString()), scale);
    BigDecimal value = sign < 0 ? magnitude.negate() : magnitude;
    return scale < 0 && scale >= -MAX_PLAIN_ZEROS ? value.setScale(0) : value;
  }

  private static int readUnsignedByte(ByteReader input) {
    return Byte.toUnsignedInt(input.readByte());
  }
}
