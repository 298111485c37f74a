package io.keyflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.keyflow.api.Job;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.RenamedFrom;
import io.keyflow.api.evolution.IncompatibleSchemaException;
import io.keyflow.api.evolution.Removals;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.window.Windows;
import io.keyflow.operators.record.KeyedFunctionException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A job's author tests a changed job on the state of the previous one. */
class JobChangeTest {
  record Scan(String id, String site) {}

  record RenamedScan(String id, @RenamedFrom("site") String facility, @Nullable Long dock) {}

  record ShortScan(String id) {}

  record CheckedScan(String id, String site, long weight) {
    CheckedScan {
      if (weight == 0) {
        throw new IllegalArgumentException("weight is 0");
      }
    }
  }

  private final List<JobHarness> harnesses = new ArrayList<>();

  @AfterEach
  void closeHarnesses() {
    harnesses.forEach(JobHarness::close);
  }

  @Test
  void renamedFieldKeepsItsValuesAlsoInThePreviousJob() {
    JobHarness first = startJob(keepHistory(Scan.class, Scan::id));
    first.sendRecord("scans", "{\"id\":\"p\",\"site\":\"A\"}");

    JobHarness second = replaceJob(first, keepHistory(RenamedScan.class, RenamedScan::id));
    second.sendRecord("scans", "{\"id\":\"p\",\"facility\":\"B\",\"dock\":4}");
    JobHarness third = replaceJob(second, keepHistory(Scan.class, Scan::id));

    assertThat(second.queryJson("history", "p"))
        .hasValue(
            "[{\"id\":\"p\",\"facility\":\"A\"},{\"id\":\"p\",\"facility\":\"B\",\"dock\":4}]");
    assertThat(third.queryJson("history", "p"))
        .hasValue("[{\"id\":\"p\",\"site\":\"A\"},{\"id\":\"p\",\"site\":\"B\"}]");
  }

  @Test
  void removedFieldDoesNotReturnInAValueThatWasNeverWrittenAgain() {
    JobHarness first = startJob(keepHistory(Scan.class, Scan::id));
    first.sendRecord("scans", "{\"id\":\"p\",\"site\":\"A\"}");

    JobHarness second = replaceJob(first, keepHistory(ShortScan.class, ShortScan::id));
    JobHarness third = replaceJob(second, keepHistory(Scan.class, Scan::id));

    assertThat(third.queryJson("history", "p")).hasValue("[{\"id\":\"p\",\"site\":\"\"}]");
  }

  @Test
  void failedConversionHoldsOnlyItsKeyUntilThePreviousJobReturns() {
    JobHarness first = startJob(keepHistory(Scan.class, Scan::id));
    first.sendRecord("scans", "{\"id\":\"p\",\"site\":\"A\"}");
    JobHarness second = replaceJob(first, keepHistory(CheckedScan.class, CheckedScan::id));

    assertThatThrownBy(
            () -> second.sendRecord("scans", "{\"id\":\"p\",\"site\":\"B\",\"weight\":1}"))
        .isInstanceOf(KeyedFunctionException.class);
    second.sendRecord("scans", "{\"id\":\"q\",\"site\":\"C\",\"weight\":1}");
    assertThat(second.getHeldEvents())
        .singleElement()
        .satisfies(held -> assertThat(held.cause()).contains("weight is 0"));
    assertThat(second.queryJson("history", "q")).isPresent();

    JobHarness third = replaceJob(second, keepHistory(Scan.class, Scan::id));
    assertThat(third.getHeldEvents()).isEmpty();
    assertThat(third.queryJson("history", "p"))
        .hasValue("[{\"id\":\"p\",\"site\":\"A\"},{\"id\":\"p\",\"site\":\"B\"}]");
  }

  @Test
  void heldEventFollowsARename() {
    JobHarness first = startJob(keepHistory(Scan.class, Scan::id));
    first.sendRecord("scans", "{\"id\":\"p\",\"site\":\"A\"}");
    JobHarness second = replaceJob(first, keepHistory(CheckedScan.class, CheckedScan::id));
    assertThatThrownBy(
            () -> second.sendRecord("scans", "{\"id\":\"p\",\"site\":\"B\",\"weight\":1}"))
        .isInstanceOf(KeyedFunctionException.class);
    record Repaired(String id, @RenamedFrom("site") String facility) {}

    JobHarness third = replaceJob(second, keepHistory(Repaired.class, Repaired::id));

    assertThat(third.queryJson("history", "p"))
        .hasValue("[{\"id\":\"p\",\"facility\":\"A\"},{\"id\":\"p\",\"facility\":\"B\"}]");
  }

  @Test
  void heldEventThatLacksARequiredFieldStaysHeldUntilThatIsOptional() {
    record OptionalScan(String id, @Nullable String site) {}
    KeyedFunction<ShortScan, String> failure =
        (_, _) -> {
          throw new IllegalStateException("failure");
        };
    JobHarness first =
        startJob(
            builder ->
                builder
                    .readJson("scans", ShortScan.class)
                    .keyBy(ShortScan.class, ShortScan::id)
                    .process("parcels", failure));
    assertThatThrownBy(() -> first.sendRecord("scans", "{\"id\":\"p\",\"site\":\"A\"}"))
        .isInstanceOf(KeyedFunctionException.class);
    JobHarness second = startJob(keepHistory(Scan.class, Scan::id));

    var _ = catchThrowable(() -> second.restoreCheckpoint(first.takeCheckpoint()));

    assertThat(second.getHeldEvents())
        .singleElement()
        .satisfies(held -> assertThat(held.cause()).contains(".site", "required field"));
    assertThat(
            replaceJob(second, keepHistory(OptionalScan.class, OptionalScan::id))
                .queryJson("history", "p"))
        .hasValue("[{\"id\":\"p\"}]");
  }

  @Test
  void matchesStagesByNameAndStartsAReusedNameEmpty() {
    JobHarness first = startJob(countInStages("a", "b"));
    first.sendRecord("keys", "\"k\"");
    JobHarness second = replaceJob(first, countInStages("c", "b", "a"));
    second.sendRecord("keys", "\"k\"");
    JobHarness third = startJob(countInStages("b", "c"));

    assertThatThrownBy(() -> third.restoreCheckpoint(second.takeCheckpoint()))
        .isInstanceOf(IncompatibleSchemaException.class)
        .hasMessageContaining("--drop-stage a");
    third.restoreCheckpoint(second.takeCheckpoint(), new Removals(Set.of("a"), Set.of()));
    JobHarness fourth = replaceJob(third, countInStages("a", "b", "c"));

    assertThat(second.queryJson("a", "k")).hasValue("2");
    assertThat(fourth.queryJson("a", "k")).isEmpty();
    assertThat(fourth.queryJson("b", "k")).hasValue("2");
    assertThat(fourth.queryJson("c", "k")).hasValue("1");
  }

  @Test
  void refusesToDropAStageWithHeldEvents() {
    JobHarness first = startJob(countInStages("a", "b"));
    assertThatThrownBy(() -> first.sendRecord("keys", "\"failing\""))
        .isInstanceOf(KeyedFunctionException.class);

    assertThat(
            startJob(countInStages("b"))
                .compareWith(first.takeCheckpoint(), new Removals(Set.of("a"), Set.of()))
                .describeRefusal())
        .contains("has held events");
  }

  @Test
  void openWindowContinuesWithAChangedAggregate() {
    record Count(int count) {}
    record Totals(long sum, @RenamedFrom("count") long eventCount) {}
    Windows windows = Windows.ofTumbling(Duration.ofSeconds(1));
    JobHarness first =
        startJob(
            builder ->
                builder
                    .readJson("times", Long.class)
                    .withEventTime(EventTime.of(time -> time, Duration.ZERO))
                    .keyBy(Codecs.LONG, _ -> "k")
                    .aggregateWindows(
                        "windows",
                        windows,
                        Codecs.of(Count.class),
                        () -> new Count(0),
                        (count, _) -> new Count(count.count() + 1)));
    first.sendRecord("times", "5");

    JobHarness second =
        replaceJob(
            first,
            builder ->
                builder
                    .readJson("times", Long.class)
                    .withEventTime(EventTime.of(time -> time, Duration.ZERO))
                    .keyBy(Codecs.LONG, _ -> "k")
                    .aggregateWindows(
                        "windows",
                        windows,
                        Codecs.of(Totals.class),
                        () -> new Totals(0, 0),
                        (totals, time) ->
                            new Totals(totals.sum() + time, totals.eventCount() + 1)));
    second.sendRecord("times", "7");

    assertThat(second.queryJson("windows", "k").orElseThrow())
        .contains("{\"sum\":7,\"event_count\":2}");
  }

  private JobHarness startJob(Job job) {
    harnesses.add(new JobHarness(job));
    return harnesses.getLast();
  }

  private JobHarness replaceJob(JobHarness previous, Job job) {
    JobHarness next = startJob(job);
    next.restoreCheckpoint(previous.takeCheckpoint());
    return next;
  }

  /** The function decodes the whole history, as the view does. */
  private static <T> Job keepHistory(Class<T> type, Function<T, String> selectKey) {
    Codec<T> codec = Codecs.of(type);
    var history = new ListStateDescriptor<>("history", codec, 10);
    KeyedFunction<T, String> function =
        (scan, key) -> {
          if (!key.get(history).toList().contains(scan)) {
            key.get(history).add(scan);
          }
        };
    return builder ->
        builder
            .readJson("scans", type)
            .keyBy(codec, selectKey::apply)
            .process("parcels", function)
            .withState(history)
            .withView("history", Codecs.listOf(codec), state -> state.get(history).toList());
  }

  private static Job countInStages(String... names) {
    var count = new ValueStateDescriptor<>("count", Codecs.LONG);
    KeyedFunction<String, String> function =
        (event, key) -> {
          if (event.equals("failing")) {
            throw new IllegalStateException("failure");
          }
          key.get(count).set(key.get(count).getOrDefault(0L) + 1);
        };
    return builder -> {
      var keys = builder.readJson("keys", String.class);
      for (String name : names) {
        keys.keyBy(Codecs.STRING, key -> key)
            .process(name, function)
            .withState(count)
            .withView(name, count);
      }
    };
  }
}
