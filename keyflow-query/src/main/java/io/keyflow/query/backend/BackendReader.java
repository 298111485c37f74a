package io.keyflow.query.backend;

import java.util.List;

/** Reads views of keyed state. Confined to the thread that created it. */
public interface BackendReader extends AutoCloseable {
  /** What a key of an {@linkplain #isArriving arriving} key group waits for. */
  enum KeyWait {
    /** A recovery answers for the key already (R4). */
    NONE,
    /** No key of its key group is answered yet. */
    KEY_GROUP,
    /** The replay of its events, while other keys are answered. */
    REPLAY
  }

  /**
   * Reads one key in the order of invariant L4: the serving attempt, the value, then the lease and
   * the attempt again. A {@link RuntimeException} from a view function fails only this query.
   *
   * @param viewIndex an index into {@link QueryBackend#getViewNames}
   * @param key valid UTF-8 in the first {@code keyLength} bytes; reused after the call
   * @return true if {@code result} holds the answer, which may be that the key is absent; false if
   *     this node may not answer for {@code keyGroup} now. The server then redirects or refuses,
   *     according to the location table (invariant Q1)
   * @throws ReadPendingException if the read must wait
   * @throws ReadRefusedException if only this read should be retried
   */
  boolean read(int viewIndex, int keyGroup, byte[] key, int keyLength, ReadResult result);

  /**
   * Declares that later view indexes refer to {@code viewNames}, a result of {@link
   * QueryBackend#getViewNames}. Reads are refused once the job has changed (J1).
   */
  default void selectViews(List<String> viewNames) {}

  /**
   * Like the other {@code read}, with options.
   *
   * @throws InvalidReadException if the options do not fit the view
   */
  default boolean read(
      int viewIndex,
      int keyGroup,
      byte[] key,
      int keyLength,
      ReadOptions options,
      ReadResult result) {
    return read(viewIndex, keyGroup, key, keyLength, result);
  }

  /**
   * Returns whether this node has the state of {@code keyGroup} from a handoff, and waits only for
   * the previous owner's release, or is about to end a recovery of it. The end of that wait is
   * reported as a status change.
   */
  default boolean isArriving(int keyGroup) {
    return false;
  }

  /** Requires {@link #isArriving}. The parameters are those of a read. */
  default KeyWait getKeyWait(int viewIndex, int keyGroup, byte[] key, int keyLength) {
    return KeyWait.KEY_GROUP;
  }

  /**
   * Runs {@code listener}, on any thread, whenever {@code key} may have changed within an attempt,
   * until the returned action runs. A change that is concurrent with this call may be unreported.
   *
   * @param key is kept, and must not change
   */
  default Runnable watchKey(int viewIndex, int keyGroup, byte[] key, Runnable listener) {
    return () -> {};
  }

  /**
   * Bounds the state that each later read decodes, and the JSON that it renders. A read throws
   * {@link ReadSizeExceededException} before it allocates more.
   */
  default void setSizeLimit(int maxBytes) {}

  /** Adds a key to those that {@link #prefetchKeys} loads. The parameters are those of a read. */
  default void addPrefetchKey(int viewIndex, int keyGroup, byte[] key, int keyLength) {}

  /** Loads the state of the added keys into the processor's cache, with overlapping misses. */
  default void prefetchKeys() {}

  /** Returns whether the read in progress waits for a write to end. Any thread may call this. */
  default boolean isWaitingForWriter() {
    return false;
  }

  /** Counts a query that the server refused without a read. */
  default void countRefusal() {}

  /** Releases the reader when its thread ends. */
  @Override
  default void close() {}
}
