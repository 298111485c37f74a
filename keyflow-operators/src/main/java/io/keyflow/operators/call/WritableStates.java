package io.keyflow.operators.call;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.EncodedEvent;
import io.keyflow.api.state.ListState;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapState;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.SortedMapState;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.api.state.ValueState;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.state.store.KeyTransaction;

/** Handles that read and write one state in a transaction. Each write encodes its value at once. */
final class WritableStates {
  private WritableStates() {}

  static final class ValueWriter<T> extends ReadableStates.ValueReader<T> implements ValueState<T> {
    private final KeyTransaction transaction;
    private final CurrentEvent event;

    ValueWriter(
        KeyTransaction transaction,
        CurrentEvent event,
        int slot,
        ValueStateDescriptor<T> descriptor) {
      super(transaction, slot, descriptor);
      this.transaction = transaction;
      this.event = event;
    }

    @Override
    public void setEncoded(EncodedEvent<T> value) {
      event.storeEncodedEvent(transaction, slot, codec, value);
    }

    @Override
    public void set(T value) {
      event.storeValue(
          transaction,
          slot,
          codec,
          requireNonNull(value, "value must not be null; call clear() instead"));
    }

    @Override
    public void clear() {
      transaction.clearElements(slot);
    }
  }

  static final class ListWriter<T> extends ReadableStates.ListReader<T> implements ListState<T> {
    private final KeyTransaction transaction;
    private final CurrentEvent event;

    ListWriter(
        KeyTransaction transaction,
        CurrentEvent event,
        int slot,
        ListStateDescriptor<T> descriptor) {
      super(transaction, slot, descriptor);
      this.transaction = transaction;
      this.event = event;
    }

    @Override
    public void addEncoded(EncodedEvent<T> element) {
      event.storeEncodedEvent(transaction, slot, codec, element);
    }

    @Override
    public void add(T element) {
      event.storeValue(
          transaction, slot, codec, requireNonNull(element, "element must not be null"));
    }

    @Override
    public void clear() {
      transaction.clearElements(slot);
    }
  }

  static final class MapWriter<K, V> extends ReadableStates.MapReader<K, V>
      implements MapState<K, V> {
    private final KeyTransaction transaction;

    MapWriter(
        KeyTransaction transaction,
        int slot,
        MapStateDescriptor<K, V> descriptor,
        ByteWriter keyScratch) {
      super(transaction, slot, descriptor, keyScratch);
      this.transaction = transaction;
    }

    @Override
    public void put(K mapKey, V value) {
      requireNonNull(value, "value must not be null; call remove(mapKey) instead");
      transaction.putMapEntry(slot, encodeKey(mapKey), valueCodec, value);
    }

    @Override
    public void remove(K mapKey) {
      transaction.removeMapEntry(slot, encodeKey(mapKey));
    }

    @Override
    public void clear() {
      transaction.clearMap(slot);
    }
  }

  static final class SortedMapWriter<K, V> extends ReadableStates.SortedMapReader<K, V>
      implements SortedMapState<K, V> {
    private final KeyTransaction transaction;

    SortedMapWriter(
        KeyTransaction transaction,
        int slot,
        SortedMapStateDescriptor<K, V> descriptor,
        ByteWriter keyScratch) {
      super(transaction, slot, descriptor, keyScratch);
      this.transaction = transaction;
    }

    @Override
    public void put(K mapKey, V value) {
      requireNonNull(value, "value must not be null; call remove(mapKey) instead");
      transaction.putMapEntry(slot, encodeKey(mapKey), valueCodec, value);
    }

    @Override
    public void remove(K mapKey) {
      transaction.removeMapEntry(slot, encodeKey(mapKey));
    }

    @Override
    public void clear() {
      transaction.clearMap(slot);
    }
  }
}
