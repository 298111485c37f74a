package io.keyflow.protobuf;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.format.RecordDecoder;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.api.format.ValueEncoder;
import io.keyflow.registry.SchemaId;
import io.keyflow.registry.SchemaRegistry;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Protocol Buffers, for generated message classes. Each {@code prototype} is the result of a
 * class's {@code getDefaultInstance()}. Messages evolve by their field numbers.
 */
public final class ProtobufFormats {
  private static final String SCHEMA_TYPE = "PROTOBUF";
  private static final int MAX_NESTING_DEPTH = 100;

  /** The lowest field tag is the byte 8, which is also the encoding of this count of indexes. */
  private static final int MIN_AMBIGUOUS_INDEX_COUNT = 4;

  private static final List<Integer> FIRST_MESSAGE = List.of(0);

  private ProtobufFormats() {}

  /** Reads messages that have no registry's prefix. */
  @SuppressWarnings("unchecked") // A message's parser returns its own class.
  public static <T extends Message> SourceFormat<T> createFormat(T prototype) {
    var parser = (Parser<T>) prototype.getParserForType();
    return () ->
        (array, offset, length) -> {
          try {
            return parser.parseFrom(array, offset, length);
          } catch (InvalidProtocolBufferException e) {
            throw new DecodeException(
                "The record is not a valid %s: %s"
                    .formatted(prototype.getDescriptorForType().getFullName(), e.getMessage()),
                e);
          }
        };
  }

  /**
   * Reads framed messages. A record whose schema names another message type is rejected, because
   * its bytes could parse as this type too.
   */
  public static <T extends Message> SourceFormat<T> createFormat(
      SchemaRegistry registry, T prototype) {
    String expectedName = prototype.getDescriptorForType().getFullName();
    RecordDecoder<T> messageDecoder = createFormat(prototype).createDecoder();
    return SchemaRegistry.frameFormatBySchemaId(
        id -> {
          checkFraming(id);
          List<Integer> expectedIndexes = findMessageIndexes(registry, id, expectedName);
          return () ->
              (array, offset, length) -> {
                ByteReader input = new ByteReader(array).wrap(array, offset, length);
                List<Integer> indexes = readIndexes(input);
                if (!indexes.equals(expectedIndexes)) {
                  throw new DecodeException(
                      "The record holds message %s of schema %s, which is not %s"
                          .formatted(indexes, id, expectedName));
                }
                return messageDecoder.decode(array, input.getPosition(), input.getRemaining());
              };
        });
  }

  /**
   * Reads framed messages without asking a registry. All must have the type of {@code prototype}.
   */
  public static <T extends Message> SourceFormat<T> createUncheckedFormat(T prototype) {
    RecordDecoder<T> messageDecoder = createFormat(prototype).createDecoder();
    return SchemaRegistry.frameFormatBySchemaId(
        id -> {
          checkFraming(id);
          return () ->
              (array, offset, length) -> {
                ByteReader input = new ByteReader(array).wrap(array, offset, length);
                checkIndexes(readIndexes(input), prototype.getDescriptorForType());
                return messageDecoder.decode(array, input.getPosition(), input.getRemaining());
              };
        });
  }

  /** Writes messages without a registry's prefix. */
  public static <T extends Message> ValueEncoder<T> createEncoder() {
    return (message, output) -> output.writeBytes(message.toByteArray());
  }

  /**
   * Writes framed messages with the latest schema of {@code subject}, which must have their type.
   */
  public static <T extends Message> ValueEncoder<T> createEncoder(
      SchemaRegistry registry, String subject, T prototype) {
    var resolved = new AtomicReference<@Nullable ValueEncoder<T>>();
    return (message, output) -> {
      ValueEncoder<T> encoder = resolved.get();
      if (encoder == null) {
        encoder = resolveEncoder(registry, subject, prototype.getDescriptorForType().getFullName());
        resolved.set(encoder);
      }
      encoder.encode(message, output);
    };
  }

  private static <T extends Message> ValueEncoder<T> resolveEncoder(
      SchemaRegistry registry, String subject, String messageName) {
    int id = registry.fetchLatestSchemaId(subject);
    List<Integer> indexes = findMessageIndexes(registry, new SchemaId.Numeric(id), messageName);
    if (indexes.isEmpty()) {
      throw new IllegalStateException(
          "Schema %d, the latest of subject '%s', has no message %s"
              .formatted(id, subject, messageName));
    }
    return SchemaRegistry.frameEncoder(
        () -> id,
        (message, output) -> {
          if (indexes.equals(FIRST_MESSAGE)) {
            output.writeSignedVarLong(0);
          } else {
            output.writeSignedVarLong(indexes.size());
            indexes.forEach(output::writeSignedVarLong);
          }
          output.writeBytes(message.toByteArray());
        });
  }

  /** Only some versions of Apicurio's serializer put the type's name before the message. */
  private static void checkFraming(SchemaId id) {
    if (id instanceof SchemaId.Apicurio) {
      throw new DecodeException(
          "The record's header names schema %s, expected Confluent's framing. Read plain messages with ProtobufFormats.createFormat(prototype)"
              .formatted(id));
    }
  }

  /** Reads the path to the message within its file. The count 0 stands for the first message. */
  private static List<Integer> readIndexes(ByteReader input) {
    long count = input.readSignedVarLong();
    if (count < 0 || count > MAX_NESTING_DEPTH) {
      throw new DecodeException(
          "The record has %d message indexes, expected 0 to %d"
              .formatted(count, MAX_NESTING_DEPTH));
    }
    return count == 0
        ? FIRST_MESSAGE
        : Stream.generate(() -> Math.clamp(input.readSignedVarLong(), -1, Integer.MAX_VALUE))
            .limit(count)
            .toList();
  }

  /** Rejects the first bytes of a message that were read as {@code indexes}. */
  private static void checkIndexes(List<Integer> indexes, Descriptor type) {
    if (indexes.contains(-1)
        || (indexes.size() >= MIN_AMBIGUOUS_INDEX_COUNT
            && indexes.size()
                != Stream.iterate(type, Objects::nonNull, Descriptor::getContainingType).count())) {
      throw new DecodeException(
          "Expected the message indexes of %s after the schema ID, found %s"
              .formatted(type.getFullName(), indexes));
    }
  }

  /** Returns an empty list if the schema has no such message. */
  private static List<Integer> findMessageIndexes(
      SchemaRegistry registry, SchemaId id, String messageName) {
    String text = registry.fetchSchema(id, SCHEMA_TYPE).text();
    FileDescriptorProto file;
    try {
      file = FileDescriptorProto.parseFrom(Base64.getDecoder().decode(text));
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      throw new IllegalStateException(
          "The schema registry did not return schema %s as a file descriptor. It must support format=serialized."
              .formatted(id),
          e);
    }
    String packagePrefix = file.getPackage().isEmpty() ? "" : file.getPackage() + ".";
    if (!messageName.startsWith(packagePrefix)) {
      return List.of();
    }
    List<Integer> indexes = new ArrayList<>();
    List<DescriptorProto> messages = file.getMessageTypeList();
    for (String name : messageName.substring(packagePrefix.length()).split("\\.", -1)) {
      int index = messages.stream().map(DescriptorProto::getName).toList().indexOf(name);
      if (index < 0) {
        return List.of();
      }
      indexes.add(index);
      messages = messages.get(index).getNestedTypeList();
    }
    return indexes;
  }
}
