package io.keyflow.tests.simulation.workload;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.ReadableList;
import io.keyflow.api.state.StateReader;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Gives a quarter of the keys of a counting stage a list whose older elements move to segments
 * (K14). It has the ordinals of the key's latest events, so its totals determine it.
 */
final class LongLists {
  static final ListStateDescriptor<String> ORDINALS =
      new ListStateDescriptor<>("ordinals", Codecs.STRING, 7);

  /** Two elements exceed the size from which a list is split. */
  private static final String PADDING = " ".repeat(4200);

  private static final int KEYS_PER_LIST = 4;

  /** A list that its stage reads more often stays whole. */
  private static final int EVENTS_PER_READ = 29;

  private LongLists() {}

  /** {@code count} is the number of the key's earlier events. */
  static void appendOrdinal(KeyedContext<?> context, InputEvent event, long count) {
    if (context.getKey().hashCode() % KEYS_PER_LIST == 0) {
      if (event.offset() % EVENTS_PER_READ == 0) {
        checkElements(context.get(ORDINALS), count);
      }
      context.get(ORDINALS).add(count + PADDING);
    }
  }

  /** The view cannot tell a key without a list from one that has lost it, but an event can. */
  static void checkList(StateReader state, long count) {
    if (!state.get(ORDINALS).isEmpty()) {
      checkElements(state.get(ORDINALS), count);
    }
  }

  private static void checkElements(ReadableList<String> list, long count) {
    List<String> actual = list.toList();
    List<String> expected =
        LongStream.range(Math.max(0, count - ORDINALS.maxLength()), count)
            .mapToObj(ordinal -> ordinal + PADDING)
            .toList();
    if (!actual.equals(expected) || list.size() != expected.size()) {
      throw new AssertionError(
          "K14: a key with count %d has a list of size %d with %s"
              .formatted(count, list.size(), actual.stream().map(String::strip).toList()));
    }
  }
}
