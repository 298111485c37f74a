package io.keyflow.tests.simulation.workload;

import static java.time.Duration.ofMillis;

import io.keyflow.api.EventStream;
import io.keyflow.api.KeyedStream;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.time.LatePolicy;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.api.window.WindowResult;
import io.keyflow.api.window.Windows;
import io.keyflow.routing.KeyGroups;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Every kind of window and join, and a stage that logs their input and output. A first stage drops
 * late events, so the others must reject none. An event's time is its ID.
 */
public final class WindowStages {
  public static final String STAGE_PREFIX = "window-";
  public static final String LOG_STAGE = STAGE_PREFIX + "log";
  public static final long SIZE_MILLIS = 500;
  public static final long SLIDE_MILLIS = 200;
  public static final long GAP_MILLIS = 150;
  public static final long JOIN_MILLIS = 600;

  /** Has all events of the chained windows and of the joins, so that these need several calls. */
  public static final String HOT_KEY =
      IntStream.iterate(0, index -> index + 1)
          .mapToObj(index -> "hot-" + index)
          .filter(key -> KeyGroups.getKeyGroup(key) == 0)
          .findFirst()
          .orElseThrow();

  /** What an {@link Entry} of the log is. */
  public enum Kind {
    INPUT,
    SLIDING,
    CHAINED,
    SESSION,
    PROCESSING_TIME_SLIDING,
    PROCESSING_TIME_SESSION,
    INTERVAL_JOIN,
    WINDOW_JOIN
  }

  /** An event, a window with its events' times in ascending order, or a pair. */
  public record Entry(Kind kind, String key, long start, long end, List<Long> times) {}

  private static final ListStateDescriptor<Entry> ENTRIES =
      new ListStateDescriptor<>("entries", Codecs.of(Entry.class), Integer.MAX_VALUE);

  private WindowStages() {}

  /** Returns whether an event is in the left input of the joins. All are in the right one. */
  public static boolean isLeftEvent(long time) {
    return time % 32 == 0;
  }

  static void addStages(EventStream<InputEvent> events) {
    // The last events, which have no timer, close all windows. The clock of some others is ahead.
    EventStream<Entry> input =
        events
            .filter(event -> event.timerDomain().isPresent() && event.offset() % 10 != 7)
            .keyBy(InputEvent::key, Long.class, InputEvent::timeMillis)
            .<Entry>process(
                STAGE_PREFIX + "input",
                (time, context) ->
                    context.emit(
                        new Entry(Kind.INPUT, context.getKey(), time, time, List.of(time))))
            .withLatePolicy(LatePolicy.DROP);
    Windows sliding = Windows.ofSliding(ofMillis(SIZE_MILLIS), ofMillis(SLIDE_MILLIS));
    Windows sessions = Windows.ofSession(ofMillis(GAP_MILLIS));
    EventStream<Entry> slidingResults =
        addWindows(Kind.SLIDING, keyByOwnKey(input), sliding.withRetention(ofMillis(50)));
    KeyedStream<Entry> left = keyByHotKey(input.filter(event -> isLeftEvent(event.start())));
    List<EventStream<Entry>> streams =
        List.of(
            input,
            slidingResults,
            addWindows(
                Kind.CHAINED,
                keyByHotKey(slidingResults),
                Windows.ofTumbling(ofMillis(SLIDE_MILLIS / 2))),
            addWindows(Kind.SESSION, keyByOwnKey(input), sessions),
            addWindows(
                Kind.PROCESSING_TIME_SLIDING,
                keyByOwnKey(input),
                Windows.ofSliding(ofMillis(2 * SLIDE_MILLIS), ofMillis(SLIDE_MILLIS))
                    .withTimeDomain(TimeDomain.PROCESSING_TIME)),
            addWindows(
                Kind.PROCESSING_TIME_SESSION,
                keyByOwnKey(input),
                sessions.withTimeDomain(TimeDomain.PROCESSING_TIME)),
            left.intervalJoin(keyByHotKey(input))
                .between(ofMillis(-JOIN_MILLIS), ofMillis(JOIN_MILLIS))
                .process(
                    STAGE_PREFIX + Kind.INTERVAL_JOIN,
                    (first, second, context) ->
                        context.emit(
                            createPair(
                                Kind.INTERVAL_JOIN,
                                first.key(),
                                context.getTimestamp(),
                                context.getTimestamp(),
                                first.start(),
                                second.start()))),
            left.join(keyByHotKey(input))
                .window(sliding)
                .process(
                    STAGE_PREFIX + Kind.WINDOW_JOIN,
                    (first, second, context) ->
                        context.emit(
                            createPair(
                                Kind.WINDOW_JOIN,
                                first.key(),
                                context.getWindowStart(),
                                context.getWindowEnd(),
                                first.start(),
                                second.start()))));
    var _ =
        keyByOwnKey(streams.stream().reduce(EventStream::mergeWith).orElseThrow())
            .<Void>process(LOG_STAGE, (entry, context) -> context.get(ENTRIES).add(entry))
            .withState(ENTRIES)
            .withLatePolicy(LatePolicy.REJECT);
  }

  public static Entry createPair(
      Kind kind, String key, long start, long end, long leftTime, long rightTime) {
    return new Entry(kind, key, start, end, List.of(leftTime, rightTime));
  }

  private static KeyedStream<Entry> keyByOwnKey(EventStream<Entry> entries) {
    return entries.keyBy(Entry.class, Entry::key);
  }

  private static KeyedStream<Entry> keyByHotKey(EventStream<Entry> entries) {
    return entries.keyBy(Entry.class, _ -> HOT_KEY);
  }

  private static EventStream<Entry> addWindows(
      Kind kind, KeyedStream<Entry> entries, Windows windows) {
    return entries
        .aggregateWindows(
            STAGE_PREFIX + kind,
            windows,
            Codecs.listOf(Codecs.LONG),
            ArrayList::new,
            (times, entry) -> appendTimes(times, entry.times()),
            WindowStages::appendTimes)
        .map(result -> toEntry(kind, result));
  }

  private static List<Long> appendTimes(List<Long> times, List<Long> laterTimes) {
    times.addAll(laterTimes);
    return times;
  }

  private static Entry toEntry(Kind kind, WindowResult<List<Long>> result) {
    return new Entry(
        kind,
        result.key(),
        result.windowStart(),
        result.windowEnd(),
        result.value().stream().sorted().toList());
  }
}
