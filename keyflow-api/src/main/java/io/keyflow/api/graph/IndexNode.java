package io.keyflow.api.graph;

import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.index.IndexFunction;
import io.keyflow.api.state.ValueStateDescriptor;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * An index of a <em>primary</em> stage. The primary stage keeps each key's latest entry in a
 * generated state, and sends the changes to a generated stage that is keyed by the indexed value
 * (Q7). Generated names contain a colon, which a job's names cannot.
 *
 * @param version empty if every other job may have another {@code function}
 * @param ordinal the position among the indexes of the primary stage
 */
public record IndexNode<S, V>(
    String name,
    OptionalInt version,
    Codec<S> sortKeyCodec,
    Codec<V> valueCodec,
    IndexFunction<S, V> function,
    int ordinal) {
  /** The most indexes of one stage. A bit of an {@code int} stands for each. */
  public static final int MAX_COUNT = Integer.SIZE;

  private static final String SEPARATOR = ":";
  private static final String STATE_PREFIX = "index" + SEPARATOR;

  /** The entry that the index has of a key, with the binary forms of its sort key and value. */
  @SuppressWarnings("ArrayRecordComponent")
  public record StoredEntry(String indexedValue, byte[] sortKey, byte[] value) {}

  /**
   * The input of the generated stage: it removes one entry of {@code key}, adds one, or both.
   *
   * @param addedValue null exactly if {@code addedSortKey} is
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Change(
      String key,
      byte @Nullable [] removedSortKey,
      byte @Nullable [] addedSortKey,
      byte @Nullable [] addedValue) {}

  /** A change with the key under which it is shuffled. */
  public record Update(String indexedValue, Change change) {}

  /** Returns whether a stage or a state belongs to an index, and so can be derived again. */
  public static boolean isGeneratedName(String stageOrStateName) {
    return stageOrStateName.contains(SEPARATOR);
  }

  /** Returns whether {@code stateName} has the form of an index's state, in any job. */
  public static boolean isGeneratedState(String stateName) {
    return stateName.startsWith(STATE_PREFIX);
  }

  /** Returns the name of the generated stage that belongs to a generated state. */
  public static String getStageNameOfState(String primaryStageName, String stateName) {
    return primaryStageName + SEPARATOR + stateName.substring(STATE_PREFIX.length());
  }

  public String getStageName(String primaryStageName) {
    return primaryStageName + SEPARATOR + name;
  }

  /** Returns the generated state of the primary stage. */
  public ValueStateDescriptor<StoredEntry> createEntryState() {
    return new ValueStateDescriptor<>(STATE_PREFIX + name, Codecs.of(StoredEntry.class));
  }
}
