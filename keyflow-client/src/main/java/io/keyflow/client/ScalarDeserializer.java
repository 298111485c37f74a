package io.keyflow.client;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.JsonNumber;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.JsonWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.Date;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.util.ClassUtil;

/** Reads scalars with the job's codecs, because Jackson could convert them to other values. */
final class ScalarDeserializer extends DelegatingDeserializer {
  private static final Set<Class<?>> TYPES =
      Set.of(
          Boolean.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          BigInteger.class,
          BigDecimal.class,
          UUID.class,
          Instant.class,
          OffsetDateTime.class,
          ZonedDateTime.class,
          LocalDateTime.class,
          OffsetTime.class,
          LocalTime.class,
          LocalDate.class,
          Year.class,
          YearMonth.class,
          MonthDay.class,
          Duration.class,
          Period.class,
          ZoneId.class,
          ZoneOffset.class);

  /** Types without a codec, which Jackson reads once the codec of their content accepts it. */
  private static final Map<Class<?>, Class<?>> CONTENT_TYPES =
      Map.of(
          OptionalInt.class,
          Integer.class,
          AtomicInteger.class,
          Integer.class,
          OptionalLong.class,
          Long.class,
          AtomicLong.class,
          Long.class,
          OptionalDouble.class,
          Double.class);

  private static final Set<String> NON_FINITE_NUMBERS = Set.of("NaN", "Infinity", "-Infinity");

  private static final Pattern SUBMILLISECOND_FRACTION = Pattern.compile("\\.\\d{3}0*[1-9]");

  private final Class<?> type;

  private ScalarDeserializer(Class<?> type, ValueDeserializer<?> delegate) {
    super(delegate);
    this.type = type;
  }

  static boolean hasCodec(Class<?> type) {
    return TYPES.contains(type);
  }

  static ValueDeserializer<?> wrapIfScalar(Class<?> type, ValueDeserializer<?> deserializer) {
    Class<?> boxedType = type.isPrimitive() ? ClassUtil.wrapperType(type) : type;
    return hasCodec(boxedType) || CONTENT_TYPES.containsKey(type) || hasMillisecondPrecision(type)
        ? new ScalarDeserializer(boxedType, deserializer)
        : deserializer;
  }

  @Override
  protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
    return new ScalarDeserializer(type, delegate);
  }

  /** A pattern or a shape in {@link JsonFormat} asks for Jackson's conversion. */
  @Override
  public ValueDeserializer<?> createContextual(
      DeserializationContext context, @Nullable BeanProperty property) {
    var contextual = (ScalarDeserializer) super.createContextual(context, property);
    JsonFormat.Value format = findFormatOverrides(context, property, type);
    // The pattern of a Duration is the unit of a number.
    boolean convertsNumbers =
        format.getShape().isNumeric() || (type == Duration.class && format.hasPattern());
    return format.hasPattern() || format.hasShape()
        ? new WithFormat(contextual, contextual.getDelegatee(), convertsNumbers)
        : contextual;
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) {
    if (isExactInJackson(parser)) {
      return super.deserialize(parser, context);
    }
    if (hasCodec(type)) {
      return readToken(Codecs.of(type), parser, context, this);
    }
    Class<?> contentType = CONTENT_TYPES.get(type);
    if (contentType != null) {
      readToken(Codecs.of(contentType), parser, context, this);
    } else if (SUBMILLISECOND_FRACTION.matcher(parser.getString()).find()) {
      return context.reportInputMismatch(
          this,
          "%s is more precise than the milliseconds of %s",
          parser.getString(),
          type.getName());
    }
    return super.deserialize(parser, context);
  }

  /** Throws a {@link DecodeException} if {@code codec} rejects the token. */
  static <T> T decodeToken(Codec<T> codec, String text, boolean isString) {
    var token = new ByteWriter(64);
    if (isString) {
      new JsonWriter(token).writeString(text);
    } else {
      token.writeUtf8(text);
    }
    return new JsonReader().readDocument(codec, token.getArray(), 0, token.getPosition());
  }

  private boolean isExactInJackson(JsonParser parser) {
    return switch (parser.currentToken()) {
      case VALUE_NUMBER_INT -> type == Integer.class || type == Long.class;
      case VALUE_TRUE, VALUE_FALSE -> type == Boolean.class;
      case VALUE_STRING ->
          (type == Float.class || type == Double.class || type == OptionalDouble.class)
              && NON_FINITE_NUMBERS.contains(parser.getString());
      default -> false;
    };
  }

  private static boolean hasMillisecondPrecision(Class<?> type) {
    return type == Date.class || Calendar.class.isAssignableFrom(type);
  }

  private static <T> T readToken(
      Codec<T> codec,
      JsonParser parser,
      DeserializationContext context,
      ValueDeserializer<?> owner) {
    try {
      return decodeToken(codec, parser.getString(), parser.hasToken(JsonToken.VALUE_STRING));
    } catch (DecodeException e) {
      return context.reportInputMismatch(owner, "%s", e.getMessage());
    }
  }

  /** Prefers the codec's form, because a job ignores {@link JsonFormat} in its own records. */
  private static final class WithFormat extends DelegatingDeserializer {
    private final ScalarDeserializer codecReader;
    private final boolean convertsNumbers;

    WithFormat(
        ScalarDeserializer codecReader, ValueDeserializer<?> delegate, boolean convertsNumbers) {
      super(delegate);
      this.codecReader = codecReader;
      this.convertsNumbers = convertsNumbers;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
      return new WithFormat(codecReader, delegate, convertsNumbers);
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      if (parser.currentToken().isNumeric() && !convertsNumbers) {
        return codecReader.deserialize(parser, context);
      }
      if (!parser.hasToken(JsonToken.VALUE_STRING)) {
        return super.deserialize(parser, context);
      }
      boolean prefersCodec = hasCodec(codecReader.type);
      try {
        return (prefersCodec ? codecReader : getDelegatee()).deserialize(parser, context);
      } catch (DatabindException e) {
        return (prefersCodec ? getDelegatee() : codecReader).deserialize(parser, context);
      }
    }
  }

  /** Keeps the text of a number. */
  static final class OfJsonNumber extends ValueDeserializer<JsonNumber> {
    @Override
    public JsonNumber deserialize(JsonParser parser, DeserializationContext context) {
      return readToken(Codecs.of(JsonNumber.class), parser, context, this);
    }
  }
}
