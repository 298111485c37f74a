package io.keyflow.operators;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.evolution.StateSchema.Kind;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The states of a job, which change randomly. Each state and field has an ID that is never reused,
 * although names are. A value maps field IDs to strings, so the model needs no conversion.
 */
record RandomJob(List<State> states, int nextId) {
  static final RandomJob EMPTY = new RandomJob(List.of(), 0);

  record Field(int id, String name, List<String> formerNames) {}

  /** A map's keys are an enum with {@code constants}. */
  record State(
      int id, String name, Kind kind, int maxLength, List<Field> fields, List<String> constants) {
    ValueStateDescriptor<Map<Integer, String>> asValue() {
      return new ValueStateDescriptor<>(name, new RecordCodec(fields));
    }

    ListStateDescriptor<Map<Integer, String>> asList() {
      return new ListStateDescriptor<>(name, new RecordCodec(fields), maxLength);
    }

    MapStateDescriptor<String, Map<Integer, String>> asMap() {
      return new MapStateDescriptor<>(name, new EnumCodec(constants), new RecordCodec(fields));
    }

    /** Its key type is the same in all jobs. */
    SortedMapStateDescriptor<String, Map<Integer, String>> asSortedMap() {
      return new SortedMapStateDescriptor<>(name, Codecs.STRING, new RecordCodec(fields));
    }

    StateDescriptor getDescriptor() {
      return switch (kind) {
        case VALUE -> asValue();
        case LIST -> asList();
        case MAP -> asMap();
        case SORTED_MAP -> asSortedMap();
      };
    }

    /** Returns what this job must read of a value that any job has written. */
    Map<Integer, String> projectValue(Map<Integer, String> written) {
      Map<Integer, String> value = new TreeMap<>();
      fields.forEach(field -> value.put(field.id(), written.getOrDefault(field.id(), "")));
      return value;
    }
  }

  RandomJob applyRandomChanges(Random random) {
    List<State> next = new ArrayList<>();
    int id = nextId;
    for (State state : states) {
      if (random.nextInt(8) > 0) {
        next.add(changeState(state, id++, random));
      }
    }
    for (String name : List.of("a", "b", "c", "d", "e")) {
      if (random.nextInt(3) == 0 && states.stream().noneMatch(state -> state.name().equals(name))) {
        Kind kind =
            List.of(Kind.VALUE, Kind.LIST, Kind.MAP, Kind.SORTED_MAP).get(random.nextInt(4));
        List<Field> fields = List.of(new Field(id++, "x", List.of()));
        next.add(new State(id++, name, kind, kind == Kind.LIST ? 3 : 1, fields, List.of("K", "L")));
      }
    }
    Collections.shuffle(next, random);
    return new RandomJob(next, id);
  }

  private static State changeState(State state, int newId, Random random) {
    List<Field> fields = new ArrayList<>();
    state.fields().forEach(field -> fields.add(new Field(field.id(), field.name(), List.of())));
    List<String> constants = new ArrayList<>(state.constants());
    int maxLength = state.maxLength();
    String unusedName =
        IntStream.range(0, Integer.MAX_VALUE)
            .mapToObj(index -> "f" + index)
            .filter(name -> state.fields().stream().noneMatch(field -> field.name().equals(name)))
            .findFirst()
            .orElseThrow();
    int index = random.nextInt(fields.size());
    switch (random.nextInt(9)) {
      case 0, 1 -> fields.add(index, new Field(newId, unusedName, List.of()));
      case 2 -> {
        if (fields.size() > 1) {
          fields.remove(index);
        }
      }
      case 3 -> {
        Field renamed = fields.get(index);
        fields.set(index, new Field(renamed.id(), "renamed" + newId, List.of(renamed.name())));
      }
      case 4 -> Collections.shuffle(fields, random);
      case 5 -> maxLength += state.kind() == Kind.LIST ? 1 : 0;
      default -> {}
    }
    if (random.nextInt(3) == 0) {
      constants.add(random.nextInt(constants.size() + 1), "C" + newId);
    }
    return new State(state.id(), state.name(), state.kind(), maxLength, fields, constants);
  }

  private record RecordCodec(List<Field> fields) implements Codec<Map<Integer, String>> {
    @Override
    public void encode(Map<Integer, String> value, ByteWriter output) {
      fields.forEach(field -> output.writeString(value.getOrDefault(field.id(), "")));
    }

    @Override
    public Map<Integer, String> decode(ByteReader input) {
      Map<Integer, String> value = new TreeMap<>();
      fields.forEach(field -> value.put(field.id(), input.readString()));
      return value;
    }

    @Override
    public void writeJson(Map<Integer, String> value, JsonWriter output) {
      output.writeString(value.toString());
    }

    @Override
    public Schema getSchema() {
      return new Schema(
          Schema.Kind.RECORD,
          fields.stream().map(Field::name).toList(),
          fields.stream()
              .map(
                  field ->
                      new Schema(Schema.Kind.STRING, List.of(), List.of(), "", field.formerNames()))
              .toList());
    }
  }

  private record EnumCodec(List<String> constants) implements Codec<String> {
    @Override
    public void encode(String value, ByteWriter output) {
      output.writeVarInt(constants.indexOf(value));
    }

    @Override
    public String decode(ByteReader input) {
      return constants.get(input.readVarInt());
    }

    @Override
    public void writeJson(String value, JsonWriter output) {
      output.writeString(value);
    }

    @Override
    public Schema getSchema() {
      return new Schema(Schema.Kind.ENUM, constants, List.of());
    }
  }
}
