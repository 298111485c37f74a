package io.keyflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.evolution.JobComparison;
import io.keyflow.api.evolution.Removals;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.index.IndexEntry;
import io.keyflow.api.index.IndexFunction;
import io.keyflow.api.state.StateReader;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.testsupport.ExpectedFailure;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class IndexTest {
  /** The facility "" clears the parcel, "timer" moves it later, and "none" is not indexed. */
  record Scan(String parcel, String facility, long time) {}

  record Rank(long time) {}

  enum Status {
    SORTED
  }

  enum ShiftedStatus {
    ARRIVED,
    SORTED
  }

  /** Has the binary form of {@link Rank}, and changes what that has stored. */
  record AbsoluteRank(long time) {
    AbsoluteRank {
      time = Math.abs(time);
    }
  }

  private static final Duration TIME_TO_LIVE = Duration.ofHours(1);
  private static final Pattern ITEM_KEY = Pattern.compile("\\{\"key\":\"(\\w+)\"");
  private static final ValueStateDescriptor<Scan> LATEST =
      new ValueStateDescriptor<>("latest", Codecs.of(Scan.class));
  private static final IndexFunction<Long, String> BY_FACILITY =
      state -> {
        Scan scan = readScan(state);
        return scan.facility().equals("none")
            ? null
            : new IndexEntry<>(scan.facility(), scan.time(), "at " + scan.facility());
      };

  @Test
  void listsKeysOfAValueInOrderWithTheirCount() {
    try (var harness = createHarness(BY_FACILITY).withRestoreAfterEachRecord()) {
      sendScans(harness, "c A 20", "b A 20", "a A 30", "d A -5", "e B 1");

      assertThat(harness.queryJson("at", "B"))
          .contains(
              """
              {"size":1,"first":true,"next_cursor":null,"items":\
              [{"key":"e","sort_key":1,"value":"at B"}]}""");
      assertThat(listKeys(harness, "A")).containsExactly("d", "b", "c", "a");
      assertThat(listKeys(harness, "A", Map.of("order", "desc", "limit", "2")))
          .containsExactly("a", "c");
      assertThat(listKeys(harness, "A", Map.of("from", "20", "to", "30")))
          .containsExactly("b", "c");
    }
  }

  @Test
  @ExpectedFailure(bug = "217", message = "the keys of the indexed value")
  void holdsOnlyTheKeyWhoseSortKeyHasNoOrderedForm() {
    IndexFunction<BigDecimal, String> function =
        state -> new IndexEntry<>("A", new BigDecimal("100e" + readScan(state).time()), "");
    try (var harness =
        createHarness(
            stage -> stage.withIndex("at", Codecs.of(BigDecimal.class), Codecs.STRING, function),
            TIME_TO_LIVE)) {
      sendScans(harness, "a A 1");

      assertThatThrownBy(() -> sendScans(harness, "b A " + Integer.MAX_VALUE));

      assertThatCode(() -> listKeys(harness, "A"))
          .as("the keys of the indexed value")
          .doesNotThrowAnyException();
    }
  }

  @Test
  @ExpectedFailure(bug = "236", message = "the keys after their TTL")
  void continuesTheClockOfARestoredCheckpoint() {
    try (var first = createHarness(BY_FACILITY);
        var second = createHarness(BY_FACILITY)) {
      first.advanceTime(Duration.ofDays(1));
      sendScans(first, "a A 1");

      second.restoreCheckpoint(first.takeCheckpoint());
      second.advanceTime(TIME_TO_LIVE.multipliedBy(2));

      assertThat(listKeys(second, "A")).as("the keys after their TTL").isEmpty();
    }
  }

  @Test
  void followsMovesRemovalsAndTimers() {
    try (var harness = createHarness(BY_FACILITY)) {
      sendScans(harness, "a A 1", "b A 2", "c A 3", "d A 4", "e A 5");

      sendScans(harness, "a A 9", "b B 2", "c none 3", "d  0", "f timer 0");
      assertThat(listKeys(harness, "timer")).containsExactly("f");
      harness.advanceTime(Duration.ofSeconds(1));

      assertThat(listKeys(harness, "A")).containsExactly("f", "e", "a");
      assertThat(listKeys(harness, "B")).containsExactly("b");
      assertThat(harness.queryJson("at", "timer")).isEmpty();
      assertThat(harness.queryJson("exists", "d")).as("a key with only an index entry").isEmpty();
    }
  }

  @Test
  void removesEntryWhenItsKeyExpires() {
    try (var harness = createHarness(BY_FACILITY)) {
      sendScans(harness, "a A 1", "b A 2");
      harness.advanceTime(TIME_TO_LIVE.minusMillis(1));
      sendScans(harness, "b A 2");
      assertThat(listKeys(harness, "A")).containsExactly("a", "b");

      harness.advanceTime(Duration.ofMillis(1));

      assertThat(listKeys(harness, "A")).containsExactly("b");
      assertThat(harness.queryJson("exists", "a")).isEmpty();
    }
  }

  @Test
  void keepsEntryOfHeldKeyUntilItsEventsApply() {
    var isFailing = new AtomicBoolean();
    try (var harness = createHarness(failWhile(isFailing))) {
      sendScans(harness, "a A 1");
      isFailing.set(true);
      assertThatThrownBy(() -> sendScans(harness, "a B 2")).hasMessageContaining("Injected");
      harness.advanceTime(TIME_TO_LIVE.multipliedBy(2));
      assertThat(listKeys(harness, "A")).containsExactly("a");

      isFailing.set(false);
      harness.retryHeldEvents();

      assertThat(listKeys(harness, "A")).isEmpty();
      assertThat(listKeys(harness, "B")).as("the event's own TTL has ended").isEmpty();
    }
  }

  @Test
  void holdsKeyWhoseIndexedValueIsNoValidKey() {
    try (var harness = createHarness(BY_FACILITY)) {
      sendScans(harness, "a A 1");

      assertThatThrownBy(() -> sendScans(harness, "a " + "x".repeat(70_000) + " 2"))
          .hasMessageContainingAll("Index 'at'", "the limit is 65535");

      assertThat(listKeys(harness, "A")).containsExactly("a");
    }
  }

  @Test
  void refusesReadsInsteadOfRejectingAChangeOfTheIndex() {
    try (var harness =
        createHarness(
            stage -> stage.withIndex("at", new TruncatingCodec(), Codecs.STRING, BY_FACILITY),
            TIME_TO_LIVE)) {
      sendScans(harness, "a A 1");
      assertThatThrownBy(() -> sendScans(harness, "b A -1")).isInstanceOf(RuntimeException.class);

      harness.rejectHeldEvents();

      assertThat(harness.getRejectedRecords()).isEmpty();
      assertThat(harness.getHeldEvents()).hasSize(1);
      assertThatThrownBy(() -> listKeys(harness, "A")).hasMessageContaining("parcels:at");
    }
  }

  @Test
  void fillsAddedIndexWithoutProlongingKeys() {
    try (var before = createHarness(_ -> {}, TIME_TO_LIVE);
        var after = createHarness(BY_FACILITY)) {
      sendScans(before, "a A 1", "b A 2");
      after.advanceTime(TIME_TO_LIVE.minusMillis(1));

      after.restoreCheckpoint(before.takeCheckpoint());
      assertThat(listKeys(after, "A")).containsExactly("a", "b");

      after.advanceTime(Duration.ofMillis(1));
      assertThat(listKeys(after, "A")).isEmpty();
    }
  }

  @Test
  void replacesEntriesOfAnotherFunctionAndOfOtherTypes() {
    try (var first = createHarness(BY_FACILITY);
        var second = createHarness(state -> new IndexEntry<>("B", -readScan(state).time(), ""));
        var third =
            createHarness(
                stage ->
                    stage.withIndex(
                        "at",
                        Codecs.STRING,
                        Codecs.INT,
                        state -> new IndexEntry<>("C", state.getKey(), 0)),
                TIME_TO_LIVE)) {
      sendScans(first, "a A 1", "b A 2");

      second.restoreCheckpoint(first.takeCheckpoint());
      third.restoreCheckpoint(second.takeCheckpoint());

      assertThat(listKeys(second, "A")).isEmpty();
      assertThat(listKeys(second, "B")).containsExactly("b", "a");
      assertThat(listKeys(third, "B")).isEmpty();
      assertThat(listKeys(third, "C")).containsExactly("a", "b");
    }
  }

  @Test
  void removesEntryWhoseSortKeyTheNewConstructorWouldChange() {
    try (var before =
            createHarness(
                stage ->
                    stage.withIndex(
                        "at",
                        Codecs.of(Rank.class),
                        Codecs.INT,
                        state -> new IndexEntry<>("A", new Rank(readScan(state).time()), 0)),
                TIME_TO_LIVE);
        var after =
            createHarness(
                stage ->
                    stage.withIndex(
                        "at",
                        Codecs.of(AbsoluteRank.class),
                        Codecs.INT,
                        state ->
                            new IndexEntry<>("A", new AbsoluteRank(readScan(state).time()), 0)),
                TIME_TO_LIVE)) {
      sendScans(before, "a A -5", "b A 2");

      after.restoreCheckpoint(before.takeCheckpoint());

      assertThat(listKeys(after, "A")).containsExactly("b", "a");
    }
  }

  @Test
  void refusesCursorOnlyAfterTheIndexHasGotAnotherType() {
    try (var before = createStatusHarness(Status.class, Status.SORTED);
        var unchanged = createStatusHarness(Status.class, Status.SORTED);
        var shifted = createStatusHarness(ShiftedStatus.class, ShiftedStatus.SORTED)) {
      sendScans(before, "a A 1", "b A 2");
      Map<String, String> secondPage = Map.of("cursor", readFirstCursor(before));

      unchanged.restoreCheckpoint(before.takeCheckpoint());
      shifted.restoreCheckpoint(before.takeCheckpoint());

      assertThat(listKeys(unchanged, "A", secondPage)).containsExactly("b");
      assertThatThrownBy(() -> listKeys(shifted, "A", secondPage))
          .hasMessageContaining("Invalid cursor");
      assertThat(listKeys(shifted, "A", Map.of("cursor", readFirstCursor(shifted))))
          .containsExactly("b");
    }
  }

  @Test
  void visitsNoKeyUnlessTheVersionChanges() {
    var callCount = new AtomicInteger();
    try (var first = createVersionedHarness(1, callCount);
        var same = createVersionedHarness(1, callCount);
        var next = createVersionedHarness(2, callCount)) {
      sendScans(first, "a A 1");

      same.restoreCheckpoint(first.takeCheckpoint());
      assertThat(listKeys(same, "A")).containsExactly("a");
      assertThat(callCount).hasValue(1);

      next.restoreCheckpoint(same.takeCheckpoint());
      assertThat(callCount).hasValue(2);
    }
  }

  @Test
  void dropsRemovedIndexWithoutConfirmationAndFillsItAgain() {
    try (var first = createVersionedHarness(1, new AtomicInteger());
        var without = createHarness(_ -> {}, TIME_TO_LIVE);
        var again = createVersionedHarness(1, new AtomicInteger())) {
      sendScans(first, "a A 1", "b A 2");
      HarnessCheckpoint checkpoint = first.takeCheckpoint();

      assertThat(without.compareWith(checkpoint, Removals.NONE).changes())
          .map(JobComparison.Change::toString)
          .containsExactly("dropped parcels:at: the index is discarded.");
      without.restoreCheckpoint(checkpoint);
      sendScans(without, "a B 1");
      again.restoreCheckpoint(without.takeCheckpoint());

      assertThat(listKeys(again, "A")).containsExactly("b");
      assertThat(listKeys(again, "B")).containsExactly("a");
    }
  }

  @Test
  void refusesReadsWhileTheFunctionFailsForAnExistingKey() {
    var isFailing = new AtomicBoolean(true);
    try (var before = createHarness(_ -> {}, TIME_TO_LIVE);
        var after =
            createHarness(
                stage ->
                    stage
                        .withIndex("at", Codecs.LONG, Codecs.STRING, failWhile(isFailing))
                        .withIndex("healthy", Codecs.LONG, Codecs.STRING, BY_FACILITY),
                TIME_TO_LIVE)) {
      sendScans(before, "a A 1");

      assertThatThrownBy(() -> after.restoreCheckpoint(before.takeCheckpoint()))
          .hasMessageContaining("Index 'at' cannot be filled");
      assertThat(after.queryJson("healthy", "A")).isPresent();
      assertThatThrownBy(() -> listKeys(after, "A")).hasMessageContaining("filled");

      isFailing.set(false);
      after.advanceTime(Duration.ofSeconds(10));
      assertThat(listKeys(after, "A")).containsExactly("a");
    }
  }

  @Test
  void refusesInvalidDeclarations() {
    assertRefused(
        stage -> stage.withIndex("exists", Codecs.LONG, Codecs.STRING, BY_FACILITY),
        "More than one view is named 'exists'");
    assertRefused(
        stage -> stage.withIndex("a:b", Codecs.LONG, Codecs.STRING, BY_FACILITY), "'a:b'");
    assertRefused(
        stage -> stage.withIndex("at", Codecs.listOf(Codecs.LONG), Codecs.STRING, _ -> null),
        "has no order");
  }

  private static void assertRefused(Consumer<Stage<Void>> declaration, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> JobBuilder.buildGraph(createJob(declaration, TIME_TO_LIVE)))
        .withMessageContaining(message);
  }

  private static IndexFunction<Long, String> failWhile(AtomicBoolean isFailing) {
    return state -> {
      if (isFailing.get()) {
        throw new IllegalStateException("Injected fault");
      }
      return BY_FACILITY.computeEntry(state);
    };
  }

  private static JobHarness createVersionedHarness(int version, AtomicInteger callCount) {
    IndexFunction<Long, String> function =
        state -> {
          callCount.incrementAndGet();
          return BY_FACILITY.computeEntry(state);
        };
    return createHarness(
        stage -> stage.withIndex("at", version, Codecs.LONG, Codecs.STRING, function),
        TIME_TO_LIVE);
  }

  private static JobHarness createHarness(IndexFunction<Long, String> function) {
    return createHarness(
        stage -> stage.withIndex("at", Codecs.LONG, Codecs.STRING, function), TIME_TO_LIVE);
  }

  private static JobHarness createHarness(Consumer<Stage<Void>> declaration, Duration timeToLive) {
    return new JobHarness(createJob(declaration, timeToLive));
  }

  private static <S> JobHarness createStatusHarness(Class<S> type, S status) {
    return createHarness(
        stage ->
            stage.withIndex(
                "at", Codecs.of(type), Codecs.INT, _ -> new IndexEntry<>("A", status, 0)),
        TIME_TO_LIVE);
  }

  private static String readFirstCursor(JobHarness harness) {
    String page = harness.queryJson("at", "A", Map.of("limit", "1")).orElseThrow();
    return page.replaceFirst(".*\"next_cursor\":\"([^\"]+)\".*", "$1");
  }

  private static Job createJob(Consumer<Stage<Void>> declaration, Duration timeToLive) {
    return job ->
        declaration.accept(
            job.readJson("scans", Scan.class)
                .keyBy(Scan.class, Scan::parcel)
                .process("parcels", new Tracker())
                .withState(LATEST)
                .withTimeToLive(timeToLive)
                .withView("exists", Codecs.BOOLEAN, _ -> true));
  }

  private static Scan readScan(StateReader state) {
    return Objects.requireNonNull(state.get(LATEST).get());
  }

  /** Each scan is a parcel, a facility and a time, separated by spaces. */
  private static void sendScans(JobHarness harness, String... scans) {
    for (String scan : scans) {
      harness.sendRecord(
          "scans",
          "{\"parcel\":\"%s\",\"facility\":\"%s\",\"time\":%s}"
              .formatted((Object[]) scan.split(" ", -1)));
    }
  }

  private static List<String> listKeys(JobHarness harness, String facility) {
    return listKeys(harness, facility, Map.of());
  }

  private static List<String> listKeys(
      JobHarness harness, String facility, Map<String, String> parameters) {
    String page = harness.queryJson("at", facility, parameters).orElse("");
    return ITEM_KEY.matcher(page).results().map(match -> match.group(1)).toList();
  }

  /** Writes no bytes for a negative number, on which the generated stage fails. */
  private static final class TruncatingCodec implements Codec<Long> {
    @Override
    public void encode(Long value, ByteWriter output) {
      if (value >= 0) {
        Codecs.LONG.encode(value, output);
      }
    }

    @Override
    public Long decode(ByteReader input) {
      return Codecs.LONG.decode(input);
    }

    @Override
    public void writeJson(Long value, JsonWriter output) {
      Codecs.LONG.writeJson(value, output);
    }

    @Override
    public Long readJson(JsonReader input) {
      return Codecs.LONG.readJson(input);
    }

    @Override
    public Schema getSchema() {
      return Codecs.LONG.getSchema();
    }
  }

  private static final class Tracker implements KeyedFunction<Scan, Void> {
    @Override
    public void processEvent(Scan scan, KeyedContext<Void> parcel) {
      if (scan.facility().isEmpty()) {
        parcel.get(LATEST).clear();
        return;
      }
      parcel.get(LATEST).set(scan);
      if (scan.facility().equals("timer")) {
        parcel.registerTimer(TimeDomain.PROCESSING_TIME, parcel.getProcessingTime() + 1);
      }
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Void> parcel) {
      parcel.get(LATEST).set(new Scan(parcel.getKey(), "A", 0));
    }
  }
}
