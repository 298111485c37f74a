package io.keyflow.avro;

import static java.util.Objects.requireNonNullElse;

import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.format.RecordDecoder;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.api.format.ValueEncoder;
import io.keyflow.registry.RegisteredSchema;
import io.keyflow.registry.SchemaId;
import io.keyflow.registry.SchemaRegistry;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DatumReader;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.DecoderFactory;

/** Avro's binary encoding, for a job's own types or for the classes of Avro's library. */
public final class AvroFormats {
  private static final String SCHEMA_TYPE = "AVRO";

  static {
    try {
      GeneratedClasses.trustClasses();
    } catch (NoClassDefFoundError _) {
      // A job may bundle a version of Avro before 1.12.2, which has no ClassSecurityValidator.
    }
  }

  private AvroFormats() {}

  /**
   * Reads records in any of the registry's schemas as {@code type}. Fields are matched by name, so
   * one that some versions lack must be optional.
   */
  public static <T> SourceFormat<T> createFormat(SchemaRegistry registry, Class<T> type) {
    Codec<T> codec = Codecs.of(type);
    JavaType javaType = JavaType.of(type);
    return frameFormat(registry, writerSchema -> new AvroReader<>(writerSchema, codec, javaType));
  }

  /** Reads records that have no registry's prefix and all have {@code writerSchema}. */
  public static <T> SourceFormat<T> createFormat(Schema writerSchema, Class<T> type) {
    return new AvroReader<>(writerSchema, Codecs.of(type), JavaType.of(type));
  }

  /**
   * Reads generated or generic records, with Avro's own resolution of schemas.
   *
   * @param readerFactory receives the writer's schema, as in {@code writer -> new
   *     SpecificDatumReader<>(writer, Scan.getClassSchema())}
   */
  public static <T> SourceFormat<T> createDatumFormat(
      SchemaRegistry registry, Function<Schema, DatumReader<T>> readerFactory) {
    return frameFormat(
        registry, writerSchema -> () -> createDatumDecoder(readerFactory.apply(writerSchema)));
  }

  /** Writes {@code type} in {@code schema}, which it registers unless {@code subject} has it. */
  public static <T> ValueEncoder<T> createEncoder(
      SchemaRegistry registry, String subject, Schema schema, Class<T> type) {
    return frameEncoder(registry, subject, schema, createEncoder(schema, type));
  }

  /** Writes {@code type} without a registry's prefix. */
  public static <T> ValueEncoder<T> createEncoder(Schema schema, Class<T> type) {
    return new AvroWriter<>(schema, Codecs.of(type), JavaType.of(type));
  }

  /** Writes generated or generic records. {@code writer} is shared by all threads. */
  public static <T> ValueEncoder<T> createDatumEncoder(
      SchemaRegistry registry, String subject, Schema schema, DatumWriter<T> writer) {
    return frameEncoder(registry, subject, schema, AvroWriter.createDatumEncoder(writer));
  }

  private static <T> SourceFormat<T> frameFormat(
      SchemaRegistry registry, Function<Schema, SourceFormat<T>> formatFactory) {
    return SchemaRegistry.frameFormatBySchemaId(
        id -> {
          Schema writerSchema = fetchSchema(registry, id);
          SourceFormat<T> format = formatFactory.apply(writerSchema);
          return id instanceof SchemaId.Apicurio
              ? format
              : BytesFraming.adaptFormat(writerSchema, format);
        });
  }

  private static <T> ValueEncoder<T> frameEncoder(
      SchemaRegistry registry, String subject, Schema schema, ValueEncoder<T> encoder) {
    return SchemaRegistry.frameEncoder(
        () -> registry.registerSchema(subject, SCHEMA_TYPE, schema.toString()),
        BytesFraming.adaptEncoder(schema, encoder));
  }

  private static <T> RecordDecoder<T> createDatumDecoder(DatumReader<T> reader) {
    BinaryDecoder input = DecoderFactory.get().binaryDecoder(new byte[0], null);
    return (array, offset, length) -> {
      try {
        DecoderFactory.get().binaryDecoder(array, offset, length, input);
        T datum = reader.read(null, new BoundedDecoder(input, length));
        AvroReader.checkEnd(input.isEnd());
        return datum;
      } catch (IOException | RuntimeException e) {
        throw AvroReader.createDecodeError(e);
      }
    };
  }

  private static Schema fetchSchema(SchemaRegistry registry, SchemaId id) {
    // Registries hold schemas that older, more lenient versions of Avro accepted.
    var parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    RegisteredSchema schema = registry.fetchSchema(id, SCHEMA_TYPE);
    try {
      return parseSchema(registry, schema, parser, new HashSet<>());
    } catch (AvroRuntimeException e) {
      if (id instanceof SchemaId.Apicurio) {
        // Its API returns the text without its type, and that of a content ID without references.
        throw new DecodeException(
            "Schema %s is not a complete Avro schema: %s".formatted(id, e.getMessage()), e);
      }
      throw e;
    }
  }

  /** Uses the first reference of each name in depth-first order, as Confluent's serializer does. */
  private static Schema parseSchema(
      SchemaRegistry registry,
      RegisteredSchema schema,
      Schema.Parser parser,
      Set<String> parsedReferences) {
    for (RegisteredSchema.Reference reference : schema.references()) {
      if (parsedReferences.add(requireNonNullElse(reference.name(), reference.subject()))) {
        parseSchema(registry, registry.fetchSchema(reference), parser, parsedReferences);
      }
    }
    return parser.parse(schema.text());
  }
}
