package io.keyflow.operators;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.evolution.StateSchema.Kind;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.MapState;
import io.keyflow.api.state.ReadableMap;
import io.keyflow.api.state.StateReader;
import io.keyflow.operators.RandomJob.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;

/** One key's values as they were written, by state ID. Immutable. */
record WrittenValues(Map<Integer, List<Element>> elementsByState) {
  static final WrittenValues EMPTY = new WrittenValues(Map.of());

  /** {@code mapKey} is empty unless the state is a map. */
  record Element(String mapKey, Map<Integer, String> value) {}

  /** Returns what {@link #describeState} must return for this key. */
  String describeExpected(RandomJob job) {
    Map<String, List<Element>> states = new TreeMap<>();
    for (State state : job.states()) {
      putElements(states, state, listElements(state));
    }
    return states.toString();
  }

  List<Element> listElements(State state) {
    return elementsByState.getOrDefault(state.id(), List.of()).stream()
        .map(element -> new Element(element.mapKey(), state.projectValue(element.value())))
        .toList();
  }

  static String describeState(RandomJob job, StateReader reader) {
    Map<String, List<Element>> states = new TreeMap<>();
    for (State state : job.states()) {
      List<Element> elements = new ArrayList<>();
      switch (state.kind()) {
        case VALUE -> {
          Map<Integer, String> value = reader.get(state.asValue()).get();
          if (value != null) {
            elements.add(new Element("", value));
          }
        }
        case LIST -> {
          reader
              .get(state.asList())
              .toList()
              .forEach(value -> elements.add(new Element("", value)));
          assertThat(reader.get(state.asList()).size()).isEqualTo(elements.size());
        }
        case MAP, SORTED_MAP -> {
          ReadableMap<String, Map<Integer, String>> map =
              state.kind() == Kind.MAP
                  ? reader.get(state.asMap())
                  : reader.get(state.asSortedMap());
          map.forEach(
              (mapKey, value) -> {
                elements.add(new Element(mapKey, value));
                assertThat(map.get(mapKey)).isEqualTo(value);
              });
          assertThat(map.size()).isEqualTo(elements.size());
        }
      }
      putElements(states, state, elements);
    }
    return states.toString();
  }

  /** Applies one write to {@code key}, and returns the model after it. */
  WrittenValues applyRandomWrite(State state, KeyedContext<String> key, Random random) {
    Map<Integer, String> value = new TreeMap<>();
    state
        .fields()
        .forEach(
            field ->
                value.put(
                    field.id(),
                    String.valueOf(random.nextInt(100)).repeat(1 << random.nextInt(8))));
    List<Element> elements = new ArrayList<>(elementsByState.getOrDefault(state.id(), List.of()));
    boolean isRemoval = random.nextInt(6) == 0;
    String mapKey = "";
    switch (state.kind()) {
      case VALUE -> {
        elements.clear();
        key.get(state.asValue()).clear();
        if (!isRemoval) {
          key.get(state.asValue()).set(value);
        }
      }
      case LIST -> {
        if (isRemoval) {
          elements.clear();
          key.get(state.asList()).clear();
        } else {
          elements.subList(0, elements.size() / state.maxLength()).clear();
          key.get(state.asList()).add(value);
        }
      }
      case MAP, SORTED_MAP -> {
        MapState<String, Map<Integer, String>> map =
            state.kind() == Kind.MAP ? key.get(state.asMap()) : key.get(state.asSortedMap());
        String constant = state.constants().get(random.nextInt(state.constants().size()));
        mapKey = constant;
        elements.removeIf(element -> Objects.equals(element.mapKey(), constant));
        if (isRemoval) {
          map.remove(constant);
        } else {
          map.put(constant, value);
        }
      }
    }
    if (!isRemoval) {
      elements.add(new Element(mapKey, value));
    }
    Map<Integer, List<Element>> next = new TreeMap<>(elementsByState);
    next.put(state.id(), elements);
    return new WrittenValues(next);
  }

  private static void putElements(
      Map<String, List<Element>> states, State state, List<Element> elements) {
    if (!elements.isEmpty()) {
      states.put(
          state.name(), elements.stream().sorted(Comparator.comparing(Element::mapKey)).toList());
    }
  }
}
