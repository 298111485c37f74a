package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.ByteReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** The state of one {@link TestStore} key in ordinary, mutable collections. */
record KeyModel(
    List<String> value, List<String> list, Map<String, String> map, Map<String, String> secondMap) {
  KeyModel {
    value = new ArrayList<>(value);
    list = new ArrayList<>(list);
    map = new TreeMap<>(map);
    secondMap = new TreeMap<>(secondMap);
  }

  static KeyModel createEmpty() {
    return new KeyModel(List.of(), List.of(), Map.of(), Map.of());
  }

  static KeyModel readFrom(KeyState state) {
    KeyModel model =
        decodeSlots(
            slot ->
                TestStore.LAYOUT.isMapSlot(slot)
                    ? state.readMapEntries(slot)
                    : state.readElements(slot));
    assertThat(state.getElementCount(TestStore.LIST)).isEqualTo(model.list.size());
    assertThat(state.getMapSize(TestStore.MAP)).isEqualTo(model.map.size());
    model.map.forEach(
        (mapKey, value) ->
            assertThat(
                    TestStore.decodeStrings(
                        state.readMapValue(TestStore.MAP, TestStore.encodeMapKey(mapKey))))
                .isEqualTo(List.of(value)));
    return model;
  }

  static KeyModel decodeSlots(IntFunction<ByteReader> slots) {
    return new KeyModel(
        TestStore.decodeStrings(slots.apply(TestStore.VALUE)),
        TestStore.decodeStrings(slots.apply(TestStore.LIST)),
        TestStore.decodeMap(slots.apply(TestStore.MAP)),
        TestStore.decodeMap(slots.apply(TestStore.SECOND_MAP)));
  }

  KeyModel createCopy() {
    return new KeyModel(value, list, map, secondMap);
  }
}
