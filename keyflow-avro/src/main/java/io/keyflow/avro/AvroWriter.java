package io.keyflow.avro;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.JsonNumber;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.NestedOptionals;
import io.keyflow.api.codec.Schema.Kind;
import io.keyflow.api.format.ValueEncoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.apache.avro.Conversions;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.DirectBinaryEncoder;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

/**
 * Writes the job's values in one Avro schema, by way of their JSON form. A value that the schema
 * cannot hold entirely causes an {@link IllegalArgumentException}.
 *
 * <p>Thread ownership: immutable once constructed.
 */
final class AvroWriter<T> implements ValueEncoder<T> {
  private static final Codec<Object> TREE = Codecs.of(Object.class);

  /** Converts free-form JSON to Avro's generic form. It throws if the value has another type. */
  @FunctionalInterface
  private interface Step {
    @Nullable Object convertValue(@Nullable Object value);
  }

  private record FieldStep(
      Schema.Field field, String name, boolean isDeclared, boolean isOmittable, Step step) {}

  private record Branch(Schema schema, Step step) {}

  private record RecordBinding(String avroName, JavaType type) {}

  private final Map<RecordBinding, List<FieldStep>> fieldsByRecord = new HashMap<>();
  private final Codec<T> codec;
  private final Step root;
  private final ValueEncoder<Object> datumEncoder;

  AvroWriter(Schema schema, Codec<T> codec, JavaType type) {
    NestedOptionals.checkFixedRecordType(codec, "Avro's " + schema.getName());
    this.codec = codec;
    this.root = compileValue(schema, type);
    this.datumEncoder = createDatumEncoder(new GenericDatumWriter<>(schema));
  }

  static <D> ValueEncoder<D> createDatumEncoder(DatumWriter<D> writer) {
    return (datum, output) -> {
      var bytes = new ByteArrayOutputStream();
      try {
        writer.write(
            datum,
            new DirectBinaryEncoder(bytes) {
              @Override
              public void writeString(String text) throws IOException {
                writeBytes(encodeText(text));
              }
            });
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      output.writeBytes(bytes.toByteArray());
    };
  }

  @Override
  public void encode(T value, ByteWriter output) {
    var json = new ByteWriter();
    codec.writeJson(value, new JsonWriter(json));
    Object tree = new JsonReader().readDocument(TREE, json.getArray(), 0, json.getPosition());
    datumEncoder.encode(requireNonNull(root.convertValue(tree)), output);
  }

  private Step compileValue(Schema schema, JavaType type) {
    if (schema.isUnion()) {
      return compileUnion(schema, type);
    }
    Function<Object, Object> converter = compilePresentValue(schema, type);
    return value ->
        value == null && schema.isNullable()
            ? null
            : converter.apply(requireNonNull(value, "the value is absent"));
  }

  private Function<Object, Object> compilePresentValue(Schema schema, JavaType type) {
    TimeType time = TimeType.findType(schema);
    return switch (schema.getType()) {
      case NULL, UNION ->
          _ -> {
            throw new IllegalArgumentException("Expected null");
          };
      case BOOLEAN -> Boolean.class::cast;
      case STRING ->
          type.getKind() == Kind.BYTES ? AvroWriter::convertBase64ToText : AvroWriter::convertText;
      case INT -> value -> Math.toIntExact(convertInteger(value, time));
      case LONG -> value -> convertInteger(value, time);
      case FLOAT -> compileFloatingPoint(Codecs.of(Float.class), Float::valueOf, type);
      case DOUBLE -> compileFloatingPoint(Codecs.DOUBLE, Double::valueOf, type);
      case BYTES, FIXED -> {
        DecimalType decimal = DecimalType.findType(schema, type);
        yield decimal != null
            ? value -> decimal.convertNumber(((JsonNumber) value).toBigDecimal())
            : value -> convertBytes(value, schema, type);
      }
      case ENUM -> {
        Map<String, Object> symbols = new HashMap<>();
        schema
            .getEnumSymbols()
            .forEach(
                symbol ->
                    symbols.put(
                        type.findSymbolName(schema, symbol),
                        new GenericData.EnumSymbol(schema, symbol)));
        yield value ->
            requireNonNull(
                symbols.get((String) value), () -> schema.getName() + " has no symbol " + value);
      }
      case ARRAY -> {
        Step element = compileValue(schema.getElementType(), type.getElementType());
        yield value -> {
          List<@Nullable Object> elements = new ArrayList<>();
          ((List<?>) value).forEach(item -> elements.add(element.convertValue(item)));
          return elements;
        };
      }
      case MAP -> {
        Step element = compileValue(schema.getValueType(), type.getElementType());
        yield value -> {
          Map<Object, @Nullable Object> entries = new LinkedHashMap<>();
          ((Map<?, ?>) value)
              .forEach((key, item) -> entries.put(convertText(key), element.convertValue(item)));
          return entries;
        };
      }
      case RECORD -> compileRecord(schema, type);
    };
  }

  /** The codec rejects an overflow and a changed integer. JSON has NaN and infinities as text. */
  private static Function<Object, Object> compileFloatingPoint(
      Codec<?> codec, Function<String, Object> nonFiniteParser, JavaType type) {
    boolean isFloatingPoint = type.getKind() == Kind.FLOAT || type.getKind() == Kind.DOUBLE;
    return value -> {
      if (isFloatingPoint && value instanceof String text) {
        return nonFiniteParser.apply(text);
      }
      byte[] json = ((JsonNumber) value).toString().getBytes(UTF_8);
      return new JsonReader().readDocument(codec, json, 0, json.length);
    };
  }

  /** Ranks the Java type's own branch first, and those that round or reinterpret a value last. */
  private static int rankBranch(Schema branch, JavaType type) {
    Kind kind = type.getKind();
    // The schema of a time or a UUID has a type name, unlike that of plain text.
    int logicalRank = kind == Kind.STRING && !type.schema().names().isEmpty() ? 0 : 1;
    return switch (branch.getType()) {
      case FLOAT -> kind == Kind.FLOAT ? -1 : 3;
      case DOUBLE -> kind == Kind.DOUBLE ? -1 : 2;
      case BYTES, FIXED ->
          kind == Kind.BYTES
              ? -1
              : DecimalType.findType(branch, type) != null
                  ? 0
                  : branch.getLogicalType() == null ? 2 : logicalRank;
      case INT, LONG -> branch.getLogicalType() == null ? 0 : logicalRank;
      case RECORD -> kind == Kind.MAP ? 1 : 0;
      case MAP -> kind == Kind.RECORD || kind == Kind.UNION ? 1 : 0;
      default -> 0;
    };
  }

  /** Of the branches that can hold the value, selects the first that changes it the least. */
  private Step compileUnion(Schema schema, JavaType type) {
    List<Branch> branches =
        schema.getTypes().stream()
            .filter(branch -> !branch.isNullable() && !type.hasCloserBranch(schema, branch))
            .sorted(Comparator.comparingInt(branch -> rankBranch(branch, type)))
            .map(branch -> new Branch(branch, compileValue(branch, type)))
            .toList();
    return value -> {
      if (value == null && schema.isNullable()) {
        return null;
      }
      List<@Nullable String> causes = new ArrayList<>();
      Object closest = null;
      long minLoss = Long.MAX_VALUE;
      for (Branch branch : branches) {
        try {
          Object datum = branch.step().convertValue(value);
          long loss = branches.size() > 1 ? measureLoss(branch.schema(), type, value, datum) : 0;
          if (loss == 0) {
            return datum;
          }
          if (loss < minLoss) {
            minLoss = loss;
            closest = datum;
          }
        } catch (RuntimeException e) {
          causes.add(e.getMessage());
        }
      }
      if (closest != null) {
        return closest;
      }
      throw new IllegalArgumentException("No branch of the union can hold the value: " + causes);
    };
  }

  /**
   * Returns how much {@code datum}, the converted form of {@code value}, differs from it: the sum
   * of {@link TimeType#measureLoss} of its times, and 1 for each rounded float and each field that
   * is added to a map.
   */
  private long measureLoss(
      Schema schema, JavaType type, @Nullable Object value, @Nullable Object datum) {
    if (value == null || datum == null) {
      return 0;
    }
    return switch (schema.getType()) {
      case UNION ->
          measureLoss(
              schema.getTypes().get(GenericData.get().resolveUnion(schema, datum)),
              type,
              value,
              datum);
      case INT, LONG -> {
        TimeType time = TimeType.findType(schema);
        yield time != null && value instanceof String text ? time.measureLoss(text) : 0;
      }
      case FLOAT ->
          type.getKind() != Kind.FLOAT
                  && value instanceof JsonNumber number
                  && number.toDouble() != ((Float) datum).doubleValue()
              ? 1
              : 0;
      case DOUBLE ->
          type.getKind() != Kind.DOUBLE
                  && value instanceof JsonNumber number
                  && isRoundedAsDouble(number, (Double) datum)
              ? 1
              : 0;
      case ARRAY ->
          sumLosses(
              schema.getElementType(), type.getElementType(), (List<?>) value, (List<?>) datum);
      case MAP ->
          sumLosses(
              schema.getValueType(),
              type.getElementType(),
              ((Map<?, ?>) value).values(),
              ((Map<?, ?>) datum).values());
      case RECORD -> measureRecordLoss(type, (Map<?, ?>) value, (GenericData.Record) datum);
      default -> 0;
    };
  }

  private static boolean isRoundedAsDouble(JsonNumber number, double datum) {
    return Double.isFinite(datum)
        && number.toBigDecimal().compareTo(BigDecimal.valueOf(datum)) != 0;
  }

  /** Requires that {@code datums} has the iteration order of {@code values}. */
  private long sumLosses(Schema schema, JavaType type, Iterable<?> values, Iterable<?> datums) {
    long loss = 0;
    Iterator<?> datumIterator = datums.iterator();
    for (Object value : values) {
      loss += measureLoss(schema, type, value, datumIterator.next());
    }
    return loss;
  }

  private long measureRecordLoss(JavaType type, Map<?, ?> members, GenericData.Record datum) {
    Schema schema = datum.getSchema();
    JavaType recordType =
        type.getKind() == Kind.UNION ? type.getMemberType(type.findRecordName(schema)) : type;
    long loss = 0;
    for (FieldStep step :
        requireNonNull(fieldsByRecord.get(new RecordBinding(schema.getFullName(), recordType)))) {
      loss +=
          members.containsKey(step.name()) || recordType.getKind() == Kind.RECORD
              ? measureLoss(
                  step.field().schema(),
                  recordType.getMemberType(step.name()),
                  members.get(step.name()),
                  datum.get(step.field().pos()))
              : 1;
    }
    return loss;
  }

  private Function<Object, Object> compileRecord(Schema schema, JavaType type) {
    if (type.getKind() != Kind.UNION) {
      List<FieldStep> fields = compileFields(schema, type);
      return value -> convertRecord(schema, fields, new HashMap<>((Map<?, ?>) value));
    }
    String name = type.findRecordName(schema);
    List<FieldStep> fields = compileFields(schema, type.getMemberType(name));
    return value -> {
      Map<?, ?> members = new HashMap<>((Map<?, ?>) value);
      Object actualName = members.remove(type.getDiscriminator());
      if (!name.equals(actualName)) {
        throw new IllegalArgumentException("Expected %s, found %s".formatted(name, actualName));
      }
      return convertRecord(schema, fields, members);
    };
  }

  private List<FieldStep> compileFields(Schema schema, JavaType type) {
    List<FieldStep> fields = new ArrayList<>();
    List<FieldStep> existing =
        fieldsByRecord.putIfAbsent(new RecordBinding(schema.getFullName(), type), fields);
    if (existing != null) {
      return existing;
    }
    for (Schema.Field field : schema.getFields()) {
      String name = type.findFieldName(schema, field);
      fields.add(
          new FieldStep(
              field,
              name,
              type.schema().names().contains(name),
              type.getMemberType(name).typeNames().isOmittable(),
              compileValue(field.schema(), type.getMemberType(name))));
    }
    return fields;
  }

  /** Removes each converted field from {@code members}. */
  private static Object convertRecord(Schema schema, List<FieldStep> fields, Map<?, ?> members) {
    var record = new GenericData.Record(schema);
    for (FieldStep step : fields) {
      Schema.Field field = step.field();
      boolean usesDefault =
          !members.containsKey(step.name())
              && field.hasDefaultValue()
              && !(step.isDeclared() && field.schema().isNullable());
      try {
        if (step.isOmittable() && !members.containsKey(step.name())) {
          throw new IllegalArgumentException(
              "the Omittable is absent, which Avro cannot tell from a present value. Make it an Optional, and add a boolean component if null and absent differ");
        }
        record.put(
            field.pos(),
            usesDefault
                ? GenericData.get().getDefaultValue(field)
                : step.step().convertValue(members.remove(step.name())));
      } catch (RuntimeException e) {
        throw new IllegalArgumentException(
            "Cannot write %s.%s as Avro's %s: %s"
                .formatted(
                    schema.getName(), field.name(), field.schema().getName(), e.getMessage()),
            e);
      }
    }
    if (!members.isEmpty()) {
      throw new IllegalArgumentException(
          "The Avro record %s lacks the fields %s".formatted(schema.getName(), members.keySet()));
    }
    return record;
  }

  private static long convertInteger(Object value, @Nullable TimeType time) {
    return time != null && value instanceof String text
        ? time.parseTime(text)
        : ((JsonNumber) value).toBigDecimal().longValueExact();
  }

  private static Object convertText(Object value) {
    return new Utf8(encodeText(value));
  }

  /** Throws for an unpaired surrogate, which Avro would replace with a question mark. */
  private static byte[] encodeText(Object value) {
    var bytes = new ByteWriter(0);
    bytes.writeUtf8((String) value);
    return bytes.toByteArray();
  }

  private static Object convertBase64ToText(Object value) {
    byte[] bytes = Base64.getDecoder().decode((String) value);
    return new ByteReader(bytes).readUtf8(bytes.length);
  }

  private static Object convertBytes(Object value, Schema schema, JavaType type) {
    boolean isFixed = schema.getType() == Schema.Type.FIXED;
    if (schema.getLogicalType() instanceof LogicalTypes.Uuid uuid) {
      UUID parsed = UUID.fromString((String) value);
      if (!parsed.toString().equalsIgnoreCase((String) value)) {
        throw new IllegalArgumentException("Expected a UUID of 8-4-4-4-12 digits, found " + value);
      }
      return new Conversions.UUIDConversion().toFixed(parsed, schema, uuid);
    }
    byte[] bytes = type.isText() ? encodeText(value) : Base64.getDecoder().decode((String) value);
    if (isFixed && bytes.length != schema.getFixedSize()) {
      throw new IllegalArgumentException(
          "Expected %d bytes, found %d".formatted(schema.getFixedSize(), bytes.length));
    }
    return isFixed ? new GenericData.Fixed(schema, bytes) : ByteBuffer.wrap(bytes);
  }
}
