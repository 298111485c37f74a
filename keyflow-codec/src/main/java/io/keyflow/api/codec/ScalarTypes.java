package io.keyflow.api.codec;

import java.lang.invoke.MethodType;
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
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The codecs of the types that have no components. Checkpoints store the type names. */
final class ScalarTypes {
  private static final Map<Class<?>, Codec<?>> CODECS = new HashMap<>();

  static {
    CODECS.put(Boolean.class, Codecs.BOOLEAN);
    CODECS.put(Integer.class, Codecs.INT);
    CODECS.put(Long.class, Codecs.LONG);
    CODECS.put(Double.class, Codecs.DOUBLE);
    CODECS.put(String.class, Codecs.STRING);
    CODECS.put(Float.class, new ScalarCodecs.FloatCodec());
    CODECS.put(byte[].class, new ScalarCodecs.BytesCodec());
    CODECS.put(JsonNumber.class, JsonNumber.CODEC);
    CODECS.put(Object.class, new FreeFormCodec(/* acceptsNull= */ false));
    addConverted(
        Short.class,
        "short",
        Codecs.INT,
        Short::intValue,
        value -> BigDecimal.valueOf(value).shortValueExact());
    addConverted(
        Byte.class,
        "byte",
        Codecs.INT,
        Byte::intValue,
        value -> BigDecimal.valueOf(value).byteValueExact());
    addConverted(
        BigDecimal.class,
        "decimal",
        JsonNumber.CODEC,
        value -> JsonNumber.parse(value.toString()),
        JsonNumber::toBigDecimal);
    addConverted(
        BigInteger.class,
        "integer",
        JsonNumber.CODEC,
        value -> JsonNumber.parse(value.toString()),
        number -> new BigInteger(number.toString()));
    addText(UUID.class, "uuid", UUID::toString, ScalarTypes::parseUuid);
    addText(Instant.class, "instant", InstantText::formatInstant, InstantText::parseInstant);
    addText(
        LocalTime.class,
        "local_time",
        DateTimeFormatter.ISO_LOCAL_TIME::format,
        text -> LocalTime.parse(TimeText.normalizeTime(text)));
    addText(
        LocalDateTime.class,
        "local_date_time",
        DateTimeFormatter.ISO_LOCAL_DATE_TIME::format,
        text -> LocalDateTime.parse(TimeText.normalizeTime(text)));
    addText(
        OffsetTime.class,
        "offset_time",
        DateTimeFormatter.ISO_OFFSET_TIME::format,
        text -> OffsetTime.parse(TimeText.normalizeTime(text)));
    addText(
        OffsetDateTime.class,
        "offset_date_time",
        DateTimeFormatter.ISO_OFFSET_DATE_TIME::format,
        text -> OffsetDateTime.parse(TimeText.normalizeTime(text)));
    addText(
        ZonedDateTime.class,
        "zoned_date_time",
        DateTimeFormatter.ISO_ZONED_DATE_TIME::format,
        text -> ZonedDateTime.parse(TimeText.normalizeTime(text)));
    addText(LocalDate.class, "local_date", LocalDate::toString, LocalDate::parse);
    addText(Year.class, "year", Year::toString, Year::parse);
    addText(YearMonth.class, "year_month", YearMonth::toString, ScalarTypes::parseYearMonth);
    addText(MonthDay.class, "month_day", MonthDay::toString, MonthDay::parse);
    addText(Duration.class, "duration", Duration::toString, Duration::parse);
    addText(Period.class, "period", Period::toString, Period::parse);
    addText(ZoneId.class, "zone_id", ZoneId::toString, ZoneId::of);
    addText(ZoneOffset.class, "zone_offset", ZoneOffset::toString, ZoneOffset::of);
  }

  private ScalarTypes() {}

  static @Nullable Codec<?> findCodec(Class<?> type) {
    return CODECS.get(MethodType.methodType(type).wrap().returnType());
  }

  private static <T> void addText(
      Class<T> type, String name, Function<T, String> formatter, Function<String, T> parser) {
    addConverted(type, name, Codecs.STRING, formatter, parser);
  }

  private static <T, S> void addConverted(
      Class<T> type,
      String name,
      Codec<S> codec,
      Function<T, S> toScalar,
      Function<S, T> fromScalar) {
    CODECS.put(
        type, new ConvertingCodec<>(name, codec, toScalar, fromScalar, /* converterName= */ ""));
  }

  /** {@link YearMonth#toString} omits the plus sign that parsing requires after the year 9999. */
  private static YearMonth parseYearMonth(String text) {
    return YearMonth.parse(text.indexOf('-') > 4 && !text.startsWith("+") ? "+" + text : text);
  }

  /** {@link UUID#fromString} would pad or truncate groups of another length. */
  private static UUID parseUuid(String text) {
    if (text.length() != 36
        || text.charAt(8) != '-'
        || text.charAt(13) != '-'
        || text.charAt(18) != '-'
        || text.charAt(23) != '-') {
      throw new IllegalArgumentException("Expected groups of 8, 4, 4, 4 and 12 digits");
    }
    return new UUID(
        (HexFormat.fromHexDigitsToLong(text, 0, 8) << 32)
            | (HexFormat.fromHexDigitsToLong(text, 9, 13) << 16)
            | HexFormat.fromHexDigitsToLong(text, 14, 18),
        (HexFormat.fromHexDigitsToLong(text, 19, 23) << 48)
            | HexFormat.fromHexDigitsToLong(text, 24, 36));
  }
}
