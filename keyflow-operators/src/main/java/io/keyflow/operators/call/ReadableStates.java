package io.keyflow.operators.call;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.state.KeyRange;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.ReadableList;
import io.keyflow.api.state.ReadableMap;
import io.keyflow.api.state.ReadableSortedMap;
import io.keyflow.api.state.ReadableValue;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.state.store.Elements;
import io.keyflow.state.store.KeyState;
import io.keyflow.state.table.StoredRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
    final KeyState state;
    private final ByteWriter keyScratch;
    final int slot;
    final Codec<K> keyCodec;
    final Codec<V> valueCodec;

    public MapReader(
        KeyState state, int slot, MapStateDescriptor<K, V> descriptor, ByteWriter keyScratch) {
      this(state, slot, descriptor.keyCodec(), descriptor.valueCodec(), keyScratch);
    }

    MapReader(
        KeyState state, int slot, Codec<K> keyCodec, Codec<V> valueCodec, ByteWriter keyScratch) {
      this.state = state;
      this.slot = slot;
      this.keyCodec = keyCodec;
      this.valueCodec = valueCodec;
      this.keyScratch = keyScratch;
    }

    @Override
    public @Nullable V get(K mapKey) {
      return decodeIfPresent(state.readMapValue(slot, encodeKey(mapKey)), valueCodec);
    }

    @Override
    public int size() {
      return state.getMapSize(slot);
    }

    @Override
    public void forEach(BiConsumer<K, V> action) {
      visitEntries(state.readMapEntries(slot), action);
    }

    final void visitEntries(ByteReader entries, BiConsumer<K, V> action) {
      while (entries.hasRemaining()) {
        K mapKey = Elements.decodeElement(entries, keyCodec);
        action.accept(mapKey, Elements.decodeElement(entries, valueCodec));
      }
    }

    final byte[] encodeKey(K mapKey) {
      keyScratch.reset();
      keyCodec.encode(requireNonNull(mapKey, "mapKey must not be null"), keyScratch);
      return keyScratch.toByteArray();
    }
  }

  public static class SortedMapReader<K, V> extends MapReader<K, V>
      implements ReadableSortedMap<K, V> {
    public SortedMapReader(
        KeyState state,
        int slot,
        SortedMapStateDescriptor<K, V> descriptor,
        ByteWriter keyScratch) {
      super(state, slot, descriptor.keyCodec(), descriptor.valueCodec(), keyScratch);
    }

    @Override
    public List<Map.Entry<K, V>> getRange(KeyRange<K> range, int limit) {
      if (limit < 0) {
        throw new IllegalArgumentException("limit is %d, expected at least 0".formatted(limit));
      }
      var storedRange =
          new StoredRange(
              range.lower() == null
                  ? new byte[0]
                  : encodeBound(range.lower(), !range.includesLower()),
              range.upper() == null ? null : encodeBound(range.upper(), range.includesUpper()),
              range.isDescending(),
              limit);
      List<Map.Entry<K, V>> result = new ArrayList<>();
      visitRange(storedRange, (mapKey, value) -> result.add(Map.entry(mapKey, value)));
      return result;
    }

    @Override
    public void forEach(BiConsumer<K, V> action) {
      visitRange(StoredRange.ofAllKeys(false, Integer.MAX_VALUE), action);
    }

    private void visitRange(StoredRange range, BiConsumer<K, V> action) {
      visitEntries(state.readSortedEntries(slot, range), action);
    }

    private byte[] encodeBound(K mapKey, boolean isAboveKey) {
      byte[] storedKey = state.toStoredKey(slot, encodeKey(mapKey));
      return isAboveKey ? StoredRange.getSuccessor(storedKey) : storedKey;
    }
  }
}
