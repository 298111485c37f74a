package io.keyflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.Job;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.RenamedFrom;
import io.keyflow.api.evolution.IncompatibleSchemaException;
import io.keyflow.api.evolution.Removals;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.KeyRange;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.SortedMapState;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.StateReader;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@SuppressWarnings("UnusedVariable")
class SortedMapViewTest {
  /** A negative {@code number} removes the entry of its absolute value. */
  record Event(String facility, int number) {}

  record Arrival(Instant time, int number) {}

  record Widened(Instant time, @RenamedFrom("number") long sequence) {}

  record Reordered(int number, Instant time) {}

  record Extended(Instant time, int number, String dock) {}

  record Untyped(String time, int number) {}

  record Window(int afterNumber, @Nullable Integer upTo, Optional<Boolean> newestFirst) {
    Window {
      if (afterNumber < 0) {
        throw new IllegalArgumentException("after_number must not be negative");
      }
    }
  }

  record Reserved(String isolation) {}

  private static final SortedMapStateDescriptor<Arrival, String> PARCELS =
      new SortedMapStateDescriptor<>("parcels", Codecs.of(Arrival.class), Codecs.STRING);
  private static final Duration TIME_TO_LIVE = Duration.ofHours(1);
  private static final Job JOB =
      job ->
          job.readJson("events", Event.class)
              .keyBy(Codecs.of(Event.class), Event::facility)
              .process("facilities", SortedMapViewTest::applyEvent)
              .withState(PARCELS)
              .withTimeToLive(TIME_TO_LIVE)
              .withPagedView("entries", PARCELS, 1)
              .withPagedView("parcels", PARCELS, 10, Codecs.STRING, (_, parcelId) -> parcelId)
              .withView(
                  "window",
                  Codecs.of(Window.class),
                  Codecs.listOf(Codecs.STRING),
                  SortedMapViewTest::listWindow)
              .withView(
                  "all",
                  Codecs.listOf(Codecs.STRING),
                  state -> List.copyOf(state.get(PARCELS).toMap().values()))
              .writeJson("ends", String.class, _ -> "");

  @AutoClose private final JobHarness harness = new JobHarness(JOB);

  @BeforeEach
  void addParcels() {
    IntStream.range(0, 30).forEach(index -> sendEvent("F", 1 + index * 7 % 30));
  }

  @Test
  void rendersKeysAndValuesOfPage() {
    assertThat(harness.queryJson("entries", "F", Map.of("order", "desc")).orElseThrow())
        .matches(
            "\\{\"size\":30,\"first\":true,\"next_cursor\":\"[-\\w]+\",\"items\":"
                + Pattern.quote(
                    "[{\"key\":{\"time\":\"1970-01-01T00:00:15Z\",\"number\":30},\"value\":\"p30\"}]}"));
  }

  @Test
  void returnsAllPagesInBothOrders() {
    assertThat(readPages(Map.of())).isEqualTo(listNumbers(1, 30));
    assertThat(readPages(Map.of("order", "desc", "limit", "7")))
        .isEqualTo(listNumbers(1, 30).reversed());
    assertThat(findNumbers(harness.queryJson("all", "F").orElseThrow()))
        .isEqualTo(listNumbers(1, 30));
  }

  @Test
  void cursorKeepsBoundsOfFirstField() {
    var parameters =
        new HashMap<>(
            Map.of(
                "from", "1970-01-01T00:00:02Z", "to", "1970-01-01T01:00:09+01:00", "limit", "3"));

    assertThat(readPages(parameters)).isEqualTo(listNumbers(4, 17));
    parameters.put("order", "desc");
    assertThat(readPages(parameters)).isEqualTo(listNumbers(4, 17).reversed());
    parameters.put("from", "1970-01-01T00:00:10Z");
    assertThat(readPages(parameters)).isEmpty();
  }

  @Test
  void cursorSurvivesRemovalOfItsEntryAndRestoreElsewhere() {
    String cursor = requireCursor(harness.queryJson("parcels", "F").orElseThrow());
    sendEvent("F", -10);
    sendEvent("F", -11);

    try (var other = new JobHarness(JOB)) {
      other.restoreCheckpoint(harness.takeCheckpoint());
      String page = other.queryJson("parcels", "F", cursor).orElseThrow();

      assertThat(page).startsWith("{\"size\":28,\"first\":false,");
      assertThat(findNumbers(page)).isEqualTo(listNumbers(12, 21));
    }
  }

  @Test
  void refusesCursorOfAnotherKeyOrOrder() {
    sendEvent("G", 1);
    String cursor = requireCursor(harness.queryJson("parcels", "F").orElseThrow());

    assertThatIllegalArgumentException()
        .isThrownBy(() -> harness.queryJson("parcels", "G", cursor))
        .withMessageStartingWith("Invalid cursor");
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> harness.queryJson("parcels", "F", Map.of("cursor", cursor, "order", "desc")))
        .withMessageContaining("opposite order");
    for (int length = 1; length < cursor.length(); length++) {
      String truncated = cursor.substring(0, length);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> harness.queryJson("parcels", "F", truncated))
          .withMessageStartingWith("Invalid cursor");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          parcels | limit        | 0           | limit: Expected an integer from 1 to 10000, found "0"
          parcels | limit        | 10001       | limit: Expected an integer from 1 to 10000
          parcels | limit        | 99999999999 | limit: Expected an integer from 1 to 10000
          parcels | order        | up          | order: Expected asc or desc, found "up"
          parcels | from         | yesterday   | from: Expected a value of type instant
          parcels | cursor       | !           | Invalid cursor "!"
          parcels | cursor       | AP____8P    | Invalid cursor
          parcels | lmit         | 1           | "lmit". The view takes cursor, limit, order, from, to.
          all     | limit        | 1           | "limit". The view takes none.
          window  | up_to        | 1           | after_number
          window  | after_number | 1,"up_to":2 | after_number: Expected a number
          window  | after_number | 1.5         | after_number
          window  | after_number | -1          | after_number must not be negative
          window  | newest_first | yes         | newest_first: Expected true or false
          """)
  void refusesInvalidParameterAlsoForAbsentKey(
      String view, String name, String value, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> harness.queryJson(view, "absent", Map.of(name, value)))
        .withMessageContaining(expectedMessage);
  }

  @Test
  void passesParametersToViewFunction() {
    assertThat(harness.queryJson("window", "F", Map.of("after_number", "28")))
        .contains("[\"p29\",\"p30\"]");
    assertThat(
            harness.queryJson(
                "window", "F", Map.of("after_number", "3", "up_to", "5", "newest_first", "true")))
        .contains("[\"p5\",\"p4\"]");
  }

  @Test
  void refusesReservedAndNonRecordParameters() {
    for (Class<?> type : List.of(Reserved.class, String.class)) {
      Job job =
          builder ->
              builder
                  .readJson("events", Event.class)
                  .keyBy(Codecs.of(Event.class), Event::facility)
                  .process("facilities", SortedMapViewTest::applyEvent)
                  .withView("view", Codecs.of(type), Codecs.LONG, (_, _) -> 0L);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> new JobHarness(job))
          .withMessageContaining("'view'");
    }
  }

  @Test
  void functionReadsItsOwnWrites() {
    sendEvent("F", -1);
    sendEvent("F", 31);

    assertThat(harness.getOutput("ends").subList(30, 32))
        .map(OutputRecord::value)
        .containsExactly("\"p2 to p30 of 29\"", "\"p2 to p31 of 30\"");
  }

  @Test
  void expiresWithItsKeyAndStartsEmpty() {
    harness.advanceTime(TIME_TO_LIVE.multipliedBy(2));
    assertThat(harness.queryJson("parcels", "F")).isEmpty();

    sendEvent("F", 5);
    assertThat(readPages(Map.of())).containsExactly(5);
  }

  @Test
  void keepsEntriesWhenKeyFieldIsWidenedAndRenamed() {
    var widened =
        new SortedMapStateDescriptor<>("parcels", Codecs.of(Widened.class), Codecs.STRING);
    Job job =
        builder ->
            builder
                .readJson("events", Event.class)
                .keyBy(Codecs.of(Event.class), Event::facility)
                .process("facilities", (Event _, KeyedContext<Void> _) -> {})
                .withState(widened)
                .withPagedView("parcels", widened, 1);
    try (var next = new JobHarness(job)) {
      next.restoreCheckpoint(harness.takeCheckpoint());

      assertThat(next.queryJson("parcels", "F").orElseThrow())
          .contains("\"size\":30", "\"sequence\":1},\"value\":\"p1\"");
    }
  }

  @Test
  void refusesKeyTypeThatChangesOrder() {
    List<StateDescriptor> states = new ArrayList<>();
    for (Class<?> type : List.of(Reordered.class, Extended.class, Untyped.class)) {
      states.add(new SortedMapStateDescriptor<>("parcels", Codecs.of(type), Codecs.STRING));
    }
    states.add(new MapStateDescriptor<>("parcels", PARCELS.keyCodec(), Codecs.STRING));
    for (StateDescriptor state : states) {
      try (var next = new JobHarness(createJob(state))) {
        assertThatThrownBy(() -> next.restoreCheckpoint(harness.takeCheckpoint()))
            .isInstanceOf(IncompatibleSchemaException.class)
            .hasMessageContaining("new state");
      }
    }
  }

  @Test
  void startsEmptyAfterItWasDropped() {
    var other = new MapStateDescriptor<>("other", Codecs.STRING, Codecs.STRING);
    try (var next = new JobHarness(createJob(other))) {
      next.restoreCheckpoint(
          harness.takeCheckpoint(), new Removals(Set.of(), Set.of("facilities/parcels")));
      harness.restoreCheckpoint(
          next.takeCheckpoint(), new Removals(Set.of(), Set.of("facilities/other")));
    }

    listNumbers(40, 60).forEach(number -> sendEvent("F", number));

    assertThat(readPages(Map.of())).isEqualTo(listNumbers(40, 60));
  }

  private static Job createJob(StateDescriptor state) {
    return builder ->
        builder
            .readJson("events", Event.class)
            .keyBy(Codecs.of(Event.class), Event::facility)
            .process("facilities", (Event _, KeyedContext<Void> _) -> {})
            .withState(state);
  }

  private static void applyEvent(Event event, KeyedContext<String> facility) {
    SortedMapState<Arrival, String> parcels = facility.get(PARCELS);
    if (event.number() < 0) {
      parcels.remove(createArrival(-event.number()));
    } else {
      parcels.put(createArrival(event.number()), "p" + event.number());
    }
    facility.emit(
        "%s to %s of %d"
            .formatted(
                Objects.requireNonNull(parcels.getFirstEntry()).getValue(),
                Objects.requireNonNull(parcels.getLastEntry()).getValue(),
                parcels.size()));
  }

  private static List<String> listWindow(StateReader facility, Window window) {
    KeyRange<Arrival> range =
        KeyRange.<Arrival>all().greaterThan(createArrival(window.afterNumber()));
    if (window.upTo() != null) {
      range = range.atMost(createArrival(window.upTo()));
    }
    if (window.newestFirst().orElse(false)) {
      range = range.descending();
    }
    return facility.get(PARCELS).getRange(range, 100).stream().map(Map.Entry::getValue).toList();
  }

  /** Two entries share each time. */
  private static Arrival createArrival(int number) {
    return new Arrival(Instant.ofEpochSecond(number / 2), number);
  }

  private void sendEvent(String facility, int number) {
    harness.sendRecord("events", "{\"facility\":\"%s\",\"number\":%d}".formatted(facility, number));
  }

  /** Only the first query has {@code parameters}. */
  private List<Integer> readPages(Map<String, String> parameters) {
    String page = harness.queryJson("parcels", "F", parameters).orElseThrow();
    List<Integer> numbers = new ArrayList<>(findNumbers(page));
    while (!page.contains("\"next_cursor\":null")) {
      page = harness.queryJson("parcels", "F", requireCursor(page)).orElseThrow();
      assertThat(findNumbers(page)).isNotEmpty();
      numbers.addAll(findNumbers(page));
    }
    return numbers;
  }

  private static String requireCursor(String page) {
    var pattern = Pattern.compile("\"next_cursor\":\"(.*?)\"");
    return pattern.matcher(page).results().findFirst().orElseThrow().group(1);
  }

  private static List<Integer> findNumbers(String json) {
    return Pattern.compile("\"p(\\d+)\"")
        .matcher(json)
        .results()
        .map(match -> Integer.valueOf(match.group(1)))
        .toList();
  }

  private static List<Integer> listNumbers(int first, int last) {
    return IntStream.rangeClosed(first, last).boxed().toList();
  }
}
