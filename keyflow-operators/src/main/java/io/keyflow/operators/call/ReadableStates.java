package io.keyflow.operators.call;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.ReadableList;
import io.keyflow.api.state.ReadableMap;
import io.keyflow.api.state.ReadableValue;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.state.store.Elements;
import io.keyflow.state.store.KeyState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Handles that decode one state of a key. Each read returns new objects. */
public final class ReadableStates {
  private ReadableStates() {}

  private static <T> @Nullable T decodeIfPresent(ByteReader elements, Codec<T> codec) {
    return elements.hasRemaining() ? Elements.decodeElement(elements, codec) : null;
  }

  public static class ValueReader<T> implements ReadableValue<T> {
    private final KeyState state;
    final int slot;
    final Codec<T> codec;

    public ValueReader(KeyState state, int slot, ValueStateDescriptor<T> descriptor) {
      this.state = state;
      this.slot = slot;
      this.codec = descriptor.codec();
    }

    @Override
    public @Nullable T get() {
      return decodeIfPresent(state.readElements(slot), codec);
    }
  }

  public static class ListReader<T> implements ReadableList<T> {
    private final KeyState state;
    final int slot;
    final Codec<T> codec;

    public ListReader(KeyState state, int slot, ListStateDescriptor<T> descriptor) {
      this.state = state;
      this.slot = slot;
      this.codec = descriptor.elementCodec();
    }

    @Override
    public int size() {
      return state.getElementCount(slot);
    }

    @Override
    public List<T> toList() {
      var list = new ArrayList<T>();
      for (ByteReader elements = state.readElements(slot); elements.hasRemaining(); ) {
        list.add(Elements.decodeElement(elements, codec));
      }
      return list;
    }
  }

  public static class MapReader<K, V> implements ReadableMap<K, V> {
    private final KeyState state;
    private final ByteWriter keyScratch;
    final int slot;
    final MapStateDescriptor<K, V> descriptor;

    public MapReader(
        KeyState state, int slot, MapStateDescriptor<K, V> descriptor, ByteWriter keyScratch) {
      this.state = state;
      this.slot = slot;
      this.descriptor = descriptor;
      this.keyScratch = keyScratch;
    }

    @Override
    public @Nullable V get(K mapKey) {
      return decodeIfPresent(state.readMapValue(slot, encodeKey(mapKey)), descriptor.valueCodec());
    }

    @Override
    public int size() {
      return state.getMapSize(slot);
    }

    @Override
    public void forEach(BiConsumer<K, V> action) {
      for (ByteReader entries = state.readMapEntries(slot); entries.hasRemaining(); ) {
        K mapKey = Elements.decodeElement(entries, descriptor.keyCodec());
        action.accept(mapKey, Elements.decodeElement(entries, descriptor.valueCodec()));
      }
    }

    final byte[] encodeKey(K mapKey) {
      keyScratch.reset();
      descriptor.keyCodec().encode(requireNonNull(mapKey, "mapKey must not be null"), keyScratch);
      return keyScratch.toByteArray();
    }
  }
}
