package io.keyflow.operators.index;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.graph.IndexNode;
import io.keyflow.api.graph.IndexNode.Change;
import io.keyflow.api.graph.IndexNode.StoredEntry;
import io.keyflow.api.graph.IndexNode.Update;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.index.IndexEntry;
import io.keyflow.api.state.StateReader;
import io.keyflow.operators.call.StateSlots;
import io.keyflow.operators.record.UnroutableEventException;
import io.keyflow.state.store.Elements;
import io.keyflow.state.store.KeyTransaction;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Derives the index updates of the open transaction's key.
 *
 * <p>Invariant (Q7): a key's generated state holds the entry that its updates have left in the
 * index, since the write of that state and the update are kept or discarded together (K8).
 *
 * <p>Thread ownership: that of the transaction.
 */
public final class IndexWriter {
  /** Sends an update to the generated stage of an index. */
  @FunctionalInterface
  public interface UpdateReceiver {
    void emitIndexUpdate(int ordinal, Update update);
  }

  private static final Codec<StoredEntry> STORED_ENTRY = Codecs.of(StoredEntry.class);

  private final List<IndexNode<?, ?>> indexes;
  private final KeyTransaction transaction;
  private final int[] entrySlots;
  private final int[] jobSlots;
  private final ByteWriter scratch = new ByteWriter();

  public IndexWriter(StageNode<?> stage, StateSlots slots, KeyTransaction transaction) {
    this.transaction = transaction;
    indexes = stage.indexes();
    entrySlots =
        indexes.stream().mapToInt(index -> slots.getSlot(index.createEntryState())).toArray();
    jobSlots =
        stage.states().stream()
            .filter(state -> !IndexNode.isGeneratedName(state.name()))
            .mapToInt(slots::getSlot)
            .toArray();
  }

  /** Calls {@link #updateEntry} for every index. */
  public void updateEntries(StateReader state, UpdateReceiver receiver) {
    for (int ordinal = 0; ordinal < entrySlots.length; ordinal++) {
      updateEntry(ordinal, state, receiver);
    }
  }

  /** Calls an index's function, and stores and emits the entry if it has changed. */
  public void updateEntry(int ordinal, StateReader state, UpdateReceiver receiver) {
    IndexNode<?, ?> index = indexes.get(ordinal);
    StoredEntry entry = hasJobState() ? computeEntry(index, state) : null;
    try {
      if (!emitDifference(ordinal, readEntry(ordinal), entry, receiver)) {
        return;
      }
    } catch (UnroutableEventException e) {
      throw new IllegalArgumentException(
          "Index '%s' cannot send the entry to its indexed value: %s"
              .formatted(index.name(), e.getMessage()),
          e);
    }
    if (entry == null) {
      transaction.clearElements(entrySlots[ordinal]);
    } else {
      transaction.addElement(entrySlots[ordinal], STORED_ENTRY, entry);
    }
  }

  /** Emits the removals of a key that is about to be deleted. It runs none of the job's code. */
  public void emitRemovals(UpdateReceiver receiver) {
    for (int ordinal = 0; ordinal < entrySlots.length; ordinal++) {
      var _ = emitDifference(ordinal, readEntry(ordinal), null, receiver);
    }
  }

  private boolean hasJobState() {
    for (int slot : jobSlots) {
      if (transaction.hasContents(slot)) {
        return true;
      }
    }
    return false;
  }

  private <S, V> @Nullable StoredEntry computeEntry(IndexNode<S, V> index, StateReader state) {
    IndexEntry<S, V> entry = index.function().computeEntry(state);
    return entry == null
        ? null
        : new StoredEntry(
            entry.indexedValue(),
            encodeValue(index.sortKeyCodec(), entry.sortKey()),
            encodeValue(index.valueCodec(), entry.value()));
  }

  private <T> byte[] encodeValue(Codec<T> codec, T value) {
    scratch.reset();
    codec.encode(value, scratch);
    return scratch.toByteArray();
  }

  private @Nullable StoredEntry readEntry(int ordinal) {
    ByteReader elements = transaction.readElements(entrySlots[ordinal]);
    return elements.hasRemaining() ? Elements.decodeElement(elements, STORED_ENTRY) : null;
  }

  /**
   * Returns whether the entries differ. A move within one indexed value is one update, so that no
   * reader misses the key.
   */
  private boolean emitDifference(
      int ordinal, @Nullable StoredEntry old, @Nullable StoredEntry next, UpdateReceiver receiver) {
    if (old == null && next == null) {
      return false;
    }
    if (old != null && next != null && old.indexedValue().equals(next.indexedValue())) {
      boolean hasMoved = !Arrays.equals(old.sortKey(), next.sortKey());
      if (!hasMoved && Arrays.equals(old.value(), next.value())) {
        return false;
      }
      var change =
          new Change(
              transaction.getKey(), hasMoved ? old.sortKey() : null, next.sortKey(), next.value());
      receiver.emitIndexUpdate(ordinal, new Update(next.indexedValue(), change));
      return true;
    }
    String key = transaction.getKey();
    if (old != null) {
      receiver.emitIndexUpdate(
          ordinal, new Update(old.indexedValue(), new Change(key, old.sortKey(), null, null)));
    }
    if (next != null) {
      receiver.emitIndexUpdate(
          ordinal,
          new Update(next.indexedValue(), new Change(key, null, next.sortKey(), next.value())));
    }
    return true;
  }
}
