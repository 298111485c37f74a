package io.keyflow.operators;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.call.FunctionContext;
import io.keyflow.operators.call.StateSlots;
import io.keyflow.state.store.KeyTransaction;

/**
 * The writes to one key of a {@link KeyGroupBuilder}, valid until {@link #commit}. They add to what
 * the key already has. Confined to one thread.
 */
public final class ImportedKey {
  private final KeyTransaction transaction;
  private final StateSlots slots;
  private final ByteWriter keyScratch = new ByteWriter();

  ImportedKey(KeyTransaction transaction, StateSlots slots) {
    this.transaction = transaction;
    this.slots = slots;
  }

  public <T> void set(ValueStateDescriptor<T> state, T value) {
    transaction.addElement(slots.getSlot(state), state.codec(), value);
  }

  public <T> void add(ListStateDescriptor<T> state, T element) {
    transaction.addElement(slots.getSlot(state), state.elementCodec(), element);
  }

  public <K, V> void put(MapStateDescriptor<K, V> state, K mapKey, V value) {
    transaction.putMapEntry(
        slots.getSlot(state), encodeKey(state.keyCodec(), mapKey), state.valueCodec(), value);
  }

  public <K, V> void put(SortedMapStateDescriptor<K, V> state, K mapKey, V value) {
    transaction.putMapEntry(
        slots.getSlot(state), encodeKey(state.keyCodec(), mapKey), state.valueCodec(), value);
  }

  /** Sets a value or appends to a list. The bytes must be what the state's codec writes. */
  public void addEncoded(StateDescriptor state, byte[] array, int offset, int length) {
    transaction.addEncodedElement(slots.getSlot(state), array, offset, length);
  }

  /** Like {@link #addEncoded}, for an entry of a map of either kind. */
  public void putEncoded(StateDescriptor state, byte[] mapKey, byte[] value) {
    switch (state) {
      case MapStateDescriptor<?, ?> map -> putEntry(state, mapKey, map.valueCodec(), value);
      case SortedMapStateDescriptor<?, ?> map -> putEntry(state, mapKey, map.valueCodec(), value);
      default -> throw new IllegalArgumentException("State '" + state.name() + "' is not a map");
    }
  }

  public void registerTimer(TimeDomain domain, long timestamp) {
    transaction.registerTimer(FunctionContext.getDomainId(domain), timestamp);
  }

  /**
   * Applies the writes. A key that only got timers ignores both arguments.
   *
   * @param version at least 1
   * @param updatedAtMillis the time of the key's last change, from which its TTL runs
   */
  public void commit(long version, long updatedAtMillis) {
    transaction.commitImport(version, updatedAtMillis);
  }

  private <V> void putEntry(StateDescriptor state, byte[] mapKey, Codec<V> codec, byte[] value) {
    transaction.putMapEntry(
        slots.getSlot(state), mapKey, codec, codec.decode(new ByteReader(value)));
  }

  private <K> byte[] encodeKey(Codec<K> codec, K mapKey) {
    keyScratch.reset();
    codec.encode(mapKey, keyScratch);
    return keyScratch.toByteArray();
  }
}
