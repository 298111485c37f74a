package io.keyflow.api.evolution;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.codec.Schema.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Changes a random type many times, and compares each step with the direct conversion. */
class ConversionPlanTest {
  @SuppressWarnings("ArrayRecordComponent")
  private record Value(int version, byte[] storedBytes, byte[] expectedBytes) {}

  private final Random random = new Random();
  private int nameCount;

  @RepeatedTest(300)
  void composedConverterEqualsAllStepsInTurn(RepetitionInfo repetition) {
    random.setSeed(repetition.getCurrentRepetition());
    Schema type = createType(3);
    JobSchema job = createJob(type);
    List<Value> values = new ArrayList<>();
    for (int step = 0; step < 20; step++) {
      var value = new ByteWriter();
      writeRandomValue(type, value);
      values.add(
          new Value(
              getState(job).valueConversions().size(), value.toByteArray(), value.toByteArray()));
      Schema next = changeType(type);
      JobComparison comparison =
          JobComparison.compare(job, createJob(next), Removals.NONE, Set.of());
      if (!comparison.isRefused()) {
        ValueConverter converter = ValueConverter.create("value", type, next);
        values.replaceAll(
            old ->
                new Value(
                    old.version(), old.storedBytes(), convert(converter, old.expectedBytes())));
        assertThat(comparison.schema().stages().getFirst().continues(job.stages().getFirst()))
            .isTrue();
        job = comparison.schema();
        type = next;
      }
    }

    List<ValueConverter> converters = getState(job).createValueConverters();
    for (Value value : values) {
      assertThat(
              value.version() == converters.size()
                  ? value.storedBytes()
                  : convert(converters.get(value.version()), value.storedBytes()))
          .isEqualTo(value.expectedBytes());
      var input = new ByteReader(value.expectedBytes());
      BinaryForms.skipValue(type, input);
      assertThat(input.getRemaining()).isZero();
    }
  }

  private Schema createType(int depth) {
    return switch (depth == 0 ? random.nextInt(4) : random.nextInt(3, 10)) {
      case 0 -> Schema.of(Kind.INT);
      case 1 -> Schema.of(Kind.FLOAT);
      case 2 -> Schema.of(Kind.STRING);
      case 3 -> new Schema(Kind.ENUM, List.of(createName(), createName()), List.of());
      case 4 -> Schema.of(Kind.LIST, createType(depth - 1));
      case 5 -> Schema.of(Kind.MAP, Schema.of(Kind.STRING), createType(depth - 1));
      case 6 -> new Schema(Kind.UNION, List.of(createName(), "type"), List.of(createRecord(depth)));
      default -> createRecord(depth);
    };
  }

  private Schema createRecord(int depth) {
    List<Schema> fields =
        IntStream.range(0, random.nextInt(4)).mapToObj(_ -> createType(depth - 1)).toList();
    return new Schema(Kind.RECORD, fields.stream().map(_ -> createName()).toList(), fields);
  }

  private Schema changeType(Schema type) {
    Schema changed = changeMembers(type);
    return switch (random.nextInt(30)) {
      case 0 -> type.kind() == Kind.OPTIONAL ? changed : Schema.of(Kind.OPTIONAL, changed);
      case 1, 2 -> type.kind() == Kind.INT ? Schema.of(Kind.LONG) : changed;
      case 3, 4 -> type.kind() == Kind.FLOAT ? Schema.of(Kind.DOUBLE) : changed;
      default -> changed;
    };
  }

  private Schema changeMembers(Schema type) {
    List<String> names = new ArrayList<>(BinaryForms.getMemberNames(type));
    List<Schema> children = new ArrayList<>(type.children());
    children.replaceAll(type.kind() == Kind.UNION ? this::changeMembers : this::changeType);
    int choice =
        Set.of(Kind.RECORD, Kind.ENUM, Kind.UNION).contains(type.kind()) ? random.nextInt(12) : -1;
    if (choice == 0 || choice == 1) {
      names.add(createName());
      if (type.kind() != Kind.ENUM) {
        children.add(type.kind() == Kind.UNION ? createRecord(1) : createType(random.nextInt(2)));
      }
    } else if (choice == 2) {
      Collections.rotate(names, 1);
      Collections.rotate(children, 1);
    } else if (choice == 3 && type.kind() == Kind.RECORD && !names.isEmpty()) {
      names.removeFirst();
      children.removeFirst();
    }
    if (type.kind() == Kind.UNION) {
      names.add("type");
    }
    return new Schema(type.kind(), names, children);
  }

  private void writeRandomValue(Schema type, ByteWriter output) {
    switch (type.kind()) {
      case INT, LONG -> output.writeSignedVarLong(random.nextInt());
      case FLOAT -> output.writeInt(Float.floatToIntBits(random.nextFloat()));
      case DOUBLE -> output.writeDouble(random.nextDouble());
      case STRING -> output.writeString(createName());
      case ENUM -> output.writeVarInt(random.nextInt(type.names().size()));
      case RECORD -> type.children().forEach(field -> writeRandomValue(field, output));
      case UNION -> {
        int index = random.nextInt(type.children().size());
        output.writeVarInt(index);
        writeRandomValue(type.children().get(index), output);
      }
      default -> {
        int entryCount = random.nextInt(type.kind() == Kind.OPTIONAL ? 2 : 3);
        output.writeVarInt(entryCount);
        IntStream.range(0, entryCount)
            .forEach(_ -> type.children().forEach(child -> writeRandomValue(child, output)));
      }
    }
  }

  private String createName() {
    return "n" + nameCount++;
  }

  private static byte[] convert(ValueConverter converter, byte[] value) {
    var output = new ByteWriter();
    converter.convert(new ByteReader(value), output);
    return output.toByteArray();
  }

  private static JobSchema createJob(Schema type) {
    var state = new StateSchema("state", StateSchema.Kind.VALUE, null, type, 0);
    return new JobSchema(List.of(new StageSchema("stage", List.of(state))));
  }

  private static StateSchema getState(JobSchema job) {
    return job.stages().getFirst().states().getFirst();
  }
}
