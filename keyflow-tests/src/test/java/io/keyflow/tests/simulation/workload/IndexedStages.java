package io.keyflow.tests.simulation.workload;

import io.keyflow.api.EventStream;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.index.IndexEntry;
import io.keyflow.api.index.IndexFunction;
import io.keyflow.api.state.StateReader;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.routing.KeyGroups;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of the simulated job. One is on the first counting stage. Two are on a stage whose
 * keys move, are cleared, expire, and are changed by timers. Deployments vary two of the three.
 */
public final class IndexedStages {
  public static final String TRACKING_STAGE = "tracking";
  public static final String STATE = "position";
  public static final String COUNT_INDEX = "by-count";
  public static final String VARYING_INDEX = "by-variant";
  public static final String FIXED_INDEX = "by-group";

  /** The indexed values of {@link #COUNT_INDEX}, in key groups that every simulation has. */
  public static final List<String> COUNT_VALUES =
      IntStream.iterate(0, index -> index + 1)
          .mapToObj(index -> "value-" + index)
          .filter(value -> KeyGroups.getKeyGroup(value) < 16)
          .limit(2)
          .toList();

  /** How a revision declares the varying indexes. */
  public enum Variant {
    UNVERSIONED(1),
    ABSENT(0),
    /** Has the types of the first, and another function. */
    OTHER_FUNCTION(2),
    VERSIONED(3),
    /** Has the version of the previous one, and another type of value. */
    OTHER_TYPE(4);

    /** Is in each entry, and selects the indexed values. */
    public final int marker;

    Variant(int marker) {
      this.marker = marker;
    }

    /** Follows from the operator's draws, so that each variant can succeed each other one. */
    @SuppressWarnings("EnumOrdinal")
    public static Variant of(JobRevision revision) {
      return values()[
          (2 * revision.audit().ordinal() + (revision.hasWideState() ? 1 : 0)) % values().length];
    }
  }

  /** The state of a tracked key. */
  public record Position(String group, long timeMillis, boolean isOverdue) {}

  /** An entry as the checker sees it, whatever its types are. */
  public record Entry(String indexedValue, long sortKey, int marker) {}

  private static final ValueStateDescriptor<Position> POSITION =
      new ValueStateDescriptor<>(STATE, Codecs.of(Position.class));
  private static final Duration TIME_TO_LIVE = Duration.ofSeconds(2);
  private static final long OVERDUE_MILLIS = 600;
  private static final int TRACKED_KEYS_PER_KEY = 5;

  /** In each period, the varying index's function fails for some keys during the first part. */
  private static final long FAILURE_PERIOD_MILLIS = 4300;

  private static final long FAILURE_MILLIS = 900;

  private IndexedStages() {}

  public static Entry computeCountEntry(Variant variant, String key, long count) {
    return new Entry(
        COUNT_VALUES.get((key.hashCode() + variant.marker) & 1), count, variant.marker);
  }

  public static @Nullable Entry computeVaryingEntry(Variant variant, Position position) {
    return position.isOverdue() && variant.marker % 2 == 0
        ? null
        : new Entry(
            "{%s}%d".formatted(position.group(), position.timeMillis() % (1 + variant.marker)),
            position.timeMillis() / 1000,
            variant.marker);
  }

  public static Entry computeFixedEntry(Position position) {
    return new Entry(position.group(), position.timeMillis(), position.isOverdue() ? 1 : 0);
  }

  static void addCountIndex(
      Stage<?> keys, JobRevision revision, ValueStateDescriptor<Totals> totals) {
    Variant variant = Variant.of(revision);
    addVaryingIndex(
        keys,
        COUNT_INDEX,
        variant,
        state ->
            computeCountEntry(
                variant, state.getKey(), state.get(totals).getOrDefault(Totals.ZERO).count()));
  }

  static void addTrackingStage(
      EventStream<InputEvent> events, JobRevision revision, LongSupplier trueClock) {
    Stage<Void> tracking =
        events
            .keyBy(
                InputEvent.class,
                event -> "{%s}%d".formatted(event.key(), event.timeMillis() % TRACKED_KEYS_PER_KEY))
            .process(TRACKING_STAGE, new Tracker())
            .withState(POSITION)
            .withTimeToLive(TIME_TO_LIVE);
    Variant variant = Variant.of(revision);
    addVaryingIndex(
        tracking,
        VARYING_INDEX,
        variant,
        state -> {
          Position position = state.get(POSITION).get();
          if (position.timeMillis() % 23 == 0
              && trueClock.getAsLong() % FAILURE_PERIOD_MILLIS < FAILURE_MILLIS) {
            throw new IllegalStateException("Injected fault");
          }
          return computeVaryingEntry(variant, position);
        });
    tracking.withIndex(
        FIXED_INDEX,
        1,
        Codecs.LONG,
        Codecs.INT,
        convertEntries(state -> computeFixedEntry(state.get(POSITION).get()), marker -> marker));
  }

  private static void addVaryingIndex(
      Stage<?> stage, String name, Variant variant, Function<StateReader, Entry> function) {
    switch (variant) {
      case ABSENT -> {}
      case UNVERSIONED, OTHER_FUNCTION ->
          stage.withIndex(
              name, Codecs.LONG, Codecs.INT, convertEntries(function, marker -> marker));
      case VERSIONED ->
          stage.withIndex(
              name, 1, Codecs.LONG, Codecs.INT, convertEntries(function, marker -> marker));
      case OTHER_TYPE ->
          stage.withIndex(
              name, 1, Codecs.LONG, Codecs.STRING, convertEntries(function, String::valueOf));
    }
  }

  private static <V> IndexFunction<Long, V> convertEntries(
      Function<StateReader, Entry> function, Function<Integer, V> valueFactory) {
    return state -> {
      Entry entry = function.apply(state);
      return entry == null
          ? null
          : new IndexEntry<>(
              entry.indexedValue(), entry.sortKey(), valueFactory.apply(entry.marker()));
    };
  }

  private static final class Tracker implements KeyedFunction<InputEvent, Void> {
    @Override
    public void processEvent(InputEvent event, KeyedContext<Void> context) {
      if (event.offset() % 7 == 0) {
        context.get(POSITION).clear();
        return;
      }
      context.get(POSITION).set(new Position(event.group(), event.timeMillis(), false));
      if (event.timerDomain().isPresent()) {
        context.registerTimer(TimeDomain.PROCESSING_TIME, event.timeMillis() + OVERDUE_MILLIS);
      }
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Void> context) {
      Position position = context.get(POSITION).get();
      if (position != null) {
        context.get(POSITION).set(new Position(position.group(), position.timeMillis(), true));
      }
    }
  }
}
