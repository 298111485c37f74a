package io.keyflow.api.evolution;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.graph.JobGraph;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The stored form of all of a job's state, by stage index. Each checkpoint carries it. */
public record JobSchema(List<StageSchema> stages) {
  private static final int FORMAT_VERSION = 1;
  private static final int MAX_NESTING_DEPTH = 200;

  /** Separates a kind from the name of its converter. Releases before 0.2.1 stored no such name. */
  private static final String CONVERTER_SEPARATOR = ":";

  public JobSchema {
    stages = List.copyOf(stages);
  }

  public static JobSchema of(JobGraph graph) {
    return new JobSchema(graph.stages().stream().map(StageSchema::of).toList());
  }

  /** Returns a versioned binary form. Equal schemas give equal bytes. */
  public byte[] toBytes() {
    var output = new ByteWriter();
    output.writeVarInt(FORMAT_VERSION);
    writeList(
        stages,
        output,
        stage -> {
          output.writeString(stage.name());
          writeList(stage.states(), output, state -> writeState(state, output));
        });
    return output.toByteArray();
  }

  /**
   * Parses the result of {@link #toBytes}.
   *
   * @throws DecodeException if {@code bytes} is invalid
   */
  public static JobSchema fromBytes(byte[] bytes) {
    var input = new ByteReader(bytes);
    int version = input.readVarInt();
    if (version != FORMAT_VERSION) {
      throw new DecodeException(
          "The job schema has format version %d, expected %d".formatted(version, FORMAT_VERSION));
    }
    try {
      return new JobSchema(
          readList(
              input,
              () -> new StageSchema(input.readString(), readList(input, () -> readState(input)))));
    } catch (IllegalArgumentException e) {
      throw new DecodeException("The job schema names an unknown type: " + e.getMessage(), e);
    }
  }

  /** Returns the binary form of one schema, as it is within {@link #toBytes}. */
  public static byte[] encodeSchema(Schema schema) {
    var output = new ByteWriter();
    writeSchema(schema, output);
    return output.toByteArray();
  }

  /** Parses the result of {@link #encodeSchema}. */
  public static Schema decodeSchema(byte[] bytes) {
    return readSchema(new ByteReader(bytes), 0);
  }

  private static void writeState(StateSchema state, ByteWriter output) {
    output.writeString(state.name());
    output.writeString(state.kind().name());
    output.writeBoolean(state.keySchema() != null);
    if (state.keySchema() != null) {
      writeSchema(state.keySchema(), output);
    }
    writeSchema(state.valueSchema(), output);
    output.writeVarInt(state.maxLength());
  }

  private static StateSchema readState(ByteReader input) {
    return new StateSchema(
        input.readString(),
        StateSchema.Kind.valueOf(input.readString()),
        input.readBoolean() ? readSchema(input, 0) : null,
        readSchema(input, 0),
        input.readVarInt());
  }

  private static void writeSchema(Schema schema, ByteWriter output) {
    output.writeString(
        schema.kind().name()
            + (schema.converterName().isEmpty()
                ? ""
                : CONVERTER_SEPARATOR + schema.converterName()));
    writeList(schema.names(), output, output::writeString);
    writeList(schema.children(), output, child -> writeSchema(child, output));
  }

  private static Schema readSchema(ByteReader input, int depth) {
    if (depth > MAX_NESTING_DEPTH) {
      throw new DecodeException(
          "The job schema is nested more than " + MAX_NESTING_DEPTH + " levels deep");
    }
    String[] typeNames = input.readString().split(CONVERTER_SEPARATOR, 2);
    return new Schema(
        Schema.Kind.valueOf(typeNames[0]),
        readList(input, input::readString),
        readList(input, () -> readSchema(input, depth + 1)),
        typeNames.length == 1 ? "" : typeNames[1]);
  }

  private static <T> void writeList(
      List<T> elements, ByteWriter output, Consumer<T> elementWriter) {
    output.writeVarInt(elements.size());
    elements.forEach(elementWriter);
  }

  private static <T> List<T> readList(ByteReader input, Supplier<T> elementReader) {
    return Stream.generate(elementReader)
        .limit(Integer.toUnsignedLong(input.readVarInt()))
        .toList();
  }
}
