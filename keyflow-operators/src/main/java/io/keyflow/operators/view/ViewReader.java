package io.keyflow.operators.view;

import io.keyflow.api.graph.InvalidParameterException;
import io.keyflow.state.UnsavedChange;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.MissingRecords;
import io.keyflow.state.table.ReadPrefetcher;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the views of one {@link KeyedOperator} without locks while its task runs. A read sees
 * each event's changes entirely or not at all (K1).
 *
 * <p>Thread ownership: one query thread. The getters describe the last {@link #readView} call.
 */
public interface ViewReader {
  /** The outcome of a read. */
  enum Result {
    /** The version and the JSON value are set. */
    FOUND,
    /** The key has no state, or the view returned null. The version is set. */
    ABSENT,
    /** The operator does not hold the key group. Never report this as "not found" (Q1). */
    NOT_OWNED,
    /** The view is an index that may still lack keys (Q7). */
    UNFILLED,
    /** The view needs a table that is not current, or a row that is not decoded yet (K9). */
    AWAITS_TABLE,
    /** The state that the view reads, or its JSON, exceeds the size limit. */
    TOO_LARGE,
    /** The key is on disk. Load {@link #getMissingRecords}, and read again with them. */
    COLD,
    /**
     * The writer was stalled in the middle of an update, or the key has restored events to apply.
     * The query can be retried.
     */
    BUSY
  }

  /**
   * Evaluates a view for a UTF-8 key. An exception from the view function propagates.
   *
   * @param viewIndex the index of the view in its stage's list of views
   */
  Result readView(int viewIndex, int keyGroup, byte[] key, int keyOffset, int keyLength);

  /**
   * Like {@link #readView}, with the query's parameters, which include a page's cursor.
   *
   * @throws InvalidParameterException if the view does not accept a parameter
   */
  default Result readPage(
      int viewIndex, int keyGroup, byte[] key, int keyLength, Map<String, String> parameters) {
    InvalidParameterException.checkNames(parameters.keySet(), List.of());
    return readView(viewIndex, keyGroup, key, 0, keyLength);
  }

  /** See {@link io.keyflow.state.store.KeyReader#watchKey}. */
  default Runnable watchKey(int keyGroup, byte[] key, Runnable listener) {
    return () -> {};
  }

  /** See {@link io.keyflow.state.store.KeyReader#isRolledBack}. */
  boolean isRolledBack(int keyGroup, byte[] key, int keyLength);

  /** See {@link io.keyflow.state.store.KeyReader#isWaitingForWriter}. */
  boolean isWaitingForWriter();

  /** See {@link io.keyflow.state.store.KeyReader#hasOpenWriteSection}. */
  boolean hasOpenWriteSection();

  /** Bounds the state that each later read decodes, and the JSON that it renders. */
  default void setSizeLimit(int maxBytes) {}

  /** Adds a key that is about to be read to {@code prefetcher}. This affects only speed. */
  default void addPrefetchKey(ReadPrefetcher prefetcher, int keyGroup, byte[] key, int keyLength) {}

  /** Returns the records that a read with the result {@code COLD} has lacked. */
  MissingRecords getMissingRecords();

  /** Lets later reads use {@code record}, if their key's stub still refers to it. */
  void addColdRecord(ColdRecord record);

  void clearColdRecords();

  /** Returns the key's version, which never decreases between two rollbacks. */
  long getVersion();

  /** See {@link io.keyflow.state.store.KeyReader#findUnsavedChange}. */
  @Nullable UnsavedChange findUnsavedChange();

  /** Returns whether the view has looked up a reference table. */
  default boolean hasTableLookup() {
    return false;
  }

  /** Returns a reused array that starts with the UTF-8 JSON value. */
  byte[] getJsonArray();

  int getJsonLength();
}
