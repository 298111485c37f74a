package io.keyflow.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.NumberOutput;

/**
 * A JSON number that is rendered exactly as it was read: {@code 51.10}, {@code -0.0} and {@code
 * 1e400} keep their text. Two numbers are equal if their text is equal.
 *
 * <p>Invariant: a plain decimal of up to 17 digits, other than negative zero, is held as an
 * unscaled value and a scale. Any other number is held as text.
 */
public final class JsonNumber {
  static final int MAX_COMPACT_DIGITS = 17;
  static final Codec<JsonNumber> CODEC = new NumberCodec();

  private static final long MAX_EXACT_DOUBLE_INTEGER = 1L << 53;
  private static final Pattern INTEGER = Pattern.compile("-?[0-9]+");
  private static final Pattern ZERO = Pattern.compile("-?[0.]+([eE].*)?");
  private static final int SCALE_BITS = 5;
  private static final int SCALE_MASK = (1 << SCALE_BITS) - 1;
  private static final long TEXT_MARKER = SCALE_MASK;

  /**
   * The unscaled value shifted left by {@code SCALE_BITS}, plus the scale; or {@code TEXT_MARKER}.
   */
  private final long packedValue;

  private final @Nullable String text;

  JsonNumber(long unscaledValue, int scale) {
    this.packedValue = (unscaledValue << SCALE_BITS) | scale;
    this.text = null;
  }

  JsonNumber(String text) {
    this.packedValue = TEXT_MARKER;
    this.text = text;
  }

  /**
   * Parses a JSON number.
   *
   * @throws DecodeException if {@code text} is not one
   */
  public static JsonNumber parse(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return new JsonReader().readDocument(CODEC, utf8, 0, utf8.length);
  }

  /** Returns the nearest double. */
  public double toDouble() {
    long unscaledValue = packedValue >> SCALE_BITS;
    if (text != null || Math.abs(unscaledValue) > MAX_EXACT_DOUBLE_INTEGER) {
      return Double.parseDouble(toString());
    }
    // Both operands are exact doubles, so the quotient is correctly rounded.
    return (double) unscaledValue / (double) DecimalDigits.getPowerOfTen(getScale());
  }

  /**
   * Returns the nearest double if that is only a rounding of fractional digits.
   *
   * @throws DecodeException on overflow, on underflow to zero, or if an integer would change
   */
  double toDoubleChecked() {
    double value = toDouble();
    double magnitude = Math.abs(value);
    if (magnitude > 0 && magnitude < MAX_EXACT_DOUBLE_INTEGER) {
      return value;
    }
    if (Double.isInfinite(value) || (value == 0 && !isZero())) {
      throw new DecodeException("Expected a number in the range of a double, found " + this);
    }
    if (value != 0 && INTEGER.matcher(toString()).matches() && !isTextOf(value)) {
      throw new DecodeException(
          "Expected a number that a double can represent, found the integer " + this);
    }
    return value;
  }

  /** Like {@link #toDoubleChecked}, for a float. */
  float toFloatChecked() {
    String digits = toString();
    float value = Float.parseFloat(digits);
    if (Float.isInfinite(value)
        || (value == 0 && !isZero())
        || (INTEGER.matcher(digits).matches()
            && toBigDecimal().compareTo(new BigDecimal(value)) != 0
            && toBigDecimal().compareTo(new BigDecimal(NumberOutput.toString(value, true))) != 0)) {
      throw new DecodeException("Expected a number that a float can represent, found " + this);
    }
    return value;
  }

  private boolean isZero() {
    return text == null ? packedValue >> SCALE_BITS == 0 : ZERO.matcher(text).matches();
  }

  /** Writers print a large double with all its digits, or with its shortest ones and zeros. */
  private boolean isTextOf(double value) {
    BigDecimal exact = toBigDecimal();
    return exact.compareTo(new BigDecimal(value)) == 0
        || exact.compareTo(new BigDecimal(NumberOutput.toString(value, true))) == 0;
  }

  public BigDecimal toBigDecimal() {
    return text == null
        ? BigDecimal.valueOf(packedValue >> SCALE_BITS, getScale())
        : new BigDecimal(text);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof JsonNumber number
        && packedValue == number.packedValue
        && Objects.equals(text, number.text);
  }

  @Override
  public int hashCode() {
    return text == null ? Long.hashCode(packedValue) : text.hashCode();
  }

  @Override
  public String toString() {
    return text == null ? toBigDecimal().toPlainString() : text;
  }

  private int getScale() {
    return (int) (packedValue & SCALE_MASK);
  }

  private record NumberCodec() implements ImmutableValueCodec<JsonNumber> {
    @Override
    public void encode(JsonNumber value, ByteWriter output) {
      output.writeSignedVarLong(value.packedValue);
      if (value.text != null) {
        output.writeString(value.text);
      }
    }

    @Override
    public JsonNumber decode(ByteReader input) {
      long packedValue = input.readSignedVarLong();
      return packedValue == TEXT_MARKER
          ? new JsonNumber(input.readString())
          : new JsonNumber(packedValue >> SCALE_BITS, (int) (packedValue & SCALE_MASK));
    }

    @Override
    public void writeJson(JsonNumber value, JsonWriter output) {
      if (value.text == null) {
        output.writeDecimal(value.packedValue >> SCALE_BITS, value.getScale());
      } else {
        output.getOutput().writeUtf8(value.text);
      }
    }

    @Override
    public JsonNumber readJson(JsonReader input) {
      return input.readNumber();
    }

    @Override
    public Schema getSchema() {
      return Schema.of(Schema.Kind.NUMBER);
    }
  }
}
