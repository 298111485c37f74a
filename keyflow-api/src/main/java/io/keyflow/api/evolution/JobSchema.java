package io.keyflow.api.evolution;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.evolution.StateSchema.Conversion;
import io.keyflow.api.graph.JobGraph;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The stored form of all of a job's state, with its history. Each checkpoint carries it. {@link
 * JobComparison} derives it from that of the previous job.
 *
 * @param stages by stage index
 * @param generation the greatest generation that any stage has had
 */
public record JobSchema(List<StageSchema> stages, int generation) {
  /** Version 2 adds generations, conversions, dropped states and former names. */
  private static final int FORMAT_VERSION = 2;

  private static final int MAX_NESTING_DEPTH = 200;

  /** Separates a kind from the name of its converter. Releases before 0.2.1 stored no such name. */
  private static final String CONVERTER_SEPARATOR = ":";

  /** Takes the place of a kind, and precedes a field's former names and its schema. */
  private static final String RENAMED_MARKER = "RENAMED";

  public JobSchema {
    stages = List.copyOf(stages);
  }

  /** Creates the schema of a first job. */
  public JobSchema(List<StageSchema> stages) {
    this(stages, 0);
  }

  /** Returns the schema that {@code graph} has without an earlier job. */
  public static JobSchema of(JobGraph graph) {
    return new JobSchema(graph.stages().stream().map(StageSchema::of).toList());
  }

  public Optional<StageSchema> findStage(String name) {
    return stages.stream().filter(stage -> stage.name().equals(name)).findFirst();
  }

  /** Returns the names of the stages that {@code other} lacks, or has in another generation. */
  public List<String> listStagesAbsentFrom(JobSchema other) {
    return stages.stream()
        .filter(stage -> other.stages.stream().noneMatch(stage::isSameStage))
        .map(StageSchema::name)
        .toList();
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
          output.writeVarInt(stage.generation());
        });
    output.writeVarInt(generation);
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
    if (version < 1 || version > FORMAT_VERSION) {
      throw new DecodeException(
          "The job schema has format version %d, expected 1 to %d"
              .formatted(version, FORMAT_VERSION));
    }
    try {
      boolean hasHistory = version > 1;
      return new JobSchema(
          readList(input, () -> readStage(input, hasHistory)), hasHistory ? input.readVarInt() : 0);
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
    writeConversions(state.keyConversions(), output);
    writeConversions(state.valueConversions(), output);
    output.writeBoolean(state.isDropped());
  }

  private static StageSchema readStage(ByteReader input, boolean hasHistory) {
    return new StageSchema(
        input.readString(),
        readList(input, () -> readState(input, hasHistory)),
        hasHistory ? input.readVarInt() : 0);
  }

  private static StateSchema readState(ByteReader input, boolean hasHistory) {
    return new StateSchema(
        input.readString(),
        StateSchema.Kind.valueOf(input.readString()),
        input.readBoolean() ? readSchema(input, 0) : null,
        readSchema(input, 0),
        input.readVarInt(),
        hasHistory ? readConversions(input) : List.of(),
        hasHistory ? readConversions(input) : List.of(),
        hasHistory && input.readBoolean());
  }

  private static void writeConversions(List<Conversion> conversions, ByteWriter output) {
    writeList(
        conversions,
        output,
        conversion -> {
          writeSchema(conversion.from(), output);
          writeSchema(conversion.to(), output);
        });
  }

  private static List<Conversion> readConversions(ByteReader input) {
    return readList(input, () -> new Conversion(readSchema(input, 0), readSchema(input, 0)));
  }

  private static void writeSchema(Schema schema, ByteWriter output) {
    if (!schema.formerNames().isEmpty()) {
      output.writeString(RENAMED_MARKER);
      writeList(schema.formerNames(), output, output::writeString);
    }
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
    String typeName = input.readString();
    List<String> formerNames = List.of();
    if (typeName.equals(RENAMED_MARKER)) {
      formerNames = readList(input, input::readString);
      typeName = input.readString();
    }
    String[] typeNames = typeName.split(CONVERTER_SEPARATOR, 2);
    return new Schema(
        Schema.Kind.valueOf(typeNames[0]),
        readList(input, input::readString),
        readList(input, () -> readSchema(input, depth + 1)),
        typeNames.length == 1 ? "" : typeNames[1],
        formerNames);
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
