package io.keyflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.EventStream;
import io.keyflow.api.Job;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.evolution.IncompatibleSchemaException;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.TwoInputKeyedFunction;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.LatePolicy;
import io.keyflow.api.time.TimeDomain;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class JobHarnessTest {
  record OldProfile(String name, int age, double removedScore) {}

  record ReducedProfile(String name, int age) {}

  record NewProfile(List<String> tags, long age, String name) {}

  record MutableProfile(List<String> tags) {
    MutableProfile {
      tags = new ArrayList<>(tags);
    }
  }

  private static final ValueStateDescriptor<Long> COUNT =
      new ValueStateDescriptor<>("count", Codecs.LONG);

  @Test
  void appliesStatelessFunctionsToMergedSources() {
    Job job =
        builder ->
            countWords(
                builder
                    .readJson("lines", String.class)
                    .flatMap(line -> List.of(line.split(" ")))
                    .mergeWith(builder.readJson("words", String.class))
                    .filter(word -> !word.equals("the"))
                    .map(word -> word.toUpperCase(Locale.ROOT)));
    try (var harness = new JobHarness(job)) {
      harness.sendRecord("lines", "\"the box the box\"");
      harness.sendRecord("words", "\"box\"");

      assertThat(harness.queryJson("count", "BOX")).contains("3");
      assertThat(harness.queryJson("count", "THE")).isEmpty();
      assertThatThrownBy(() -> harness.sendRecord("line", ""))
          .hasMessageContaining("[lines, words]");
    }
  }

  @Test
  void storesAnEventAsTheFunctionChangedIt() {
    var latest = new ValueStateDescriptor<>("latest", Codecs.of(MutableProfile.class));
    Job job =
        builder ->
            builder
                .readJson("names", String.class)
                .keyBy(name -> name, MutableProfile.class, _ -> new MutableProfile(List.of("a")))
                .process(
                    "profiles",
                    (profile, context) -> {
                      profile.tags().add("b");
                      context.get(latest).set(profile);
                    })
                .withState(latest)
                .withView("latest", latest);
    try (var harness = new JobHarness(job)) {
      harness.sendRecord("names", "\"n\"");

      assertThat(harness.queryJson("latest", "n")).contains("{\"tags\":[\"a\",\"b\"]}");
    }
  }

  @Test
  void restoreDiscardsLaterStateAndOutput() {
    try (var harness = new JobHarness(job -> countWords(job.readJson("words", String.class)))) {
      harness.sendRecord("words", "\"a\"");
      HarnessCheckpoint checkpoint = harness.takeCheckpoint();
      harness.sendRecord("words", "\"a\"");
      harness.sendRecord("words", "invalid");
      harness.takeCheckpoint();

      harness.restoreCheckpoint(checkpoint);

      assertThat(harness.queryJson("count", "a")).contains("1");
      assertThat(harness.getOutput("output"))
          .containsExactly(new OutputRecord("output", "a", "\"a\""));
      assertThat(harness.getRejectedRecords()).isEmpty();
    }
  }

  @Test
  void sharesStateAndProcessingTimersBetweenTwoInputs() {
    Job job =
        builder ->
            builder
                .readJson("orders", String.class)
                .keyBy(String.class, id -> id)
                .processWith(
                    "unpaid",
                    builder.readJson("payments", Long.class).keyBy(Long.class, id -> "order-" + id),
                    new PaymentTimeout())
                .withState(PaymentTimeout.DEADLINE)
                .writeJson("output", String.class, id -> id);
    try (var harness = new JobHarness(job).withRestoreAfterEachRecord()) {
      harness.sendRecord("orders", "\"order-1\"");
      harness.sendRecord("orders", "\"order-2\"");
      harness.sendRecord("payments", "1");
      harness.advanceTime(Duration.ofMillis(99));
      assertThat(harness.getOutput("output")).isEmpty();

      harness.advanceTime(Duration.ofMillis(1));

      assertThat(harness.getOutput("output"))
          .extracting(OutputRecord::key)
          .containsExactly("order-2");
    }
  }

  @Test
  void appliesLatePolicyAtMinimumWatermarkOfSources() {
    EventTime<Long> eventTime = EventTime.of(Long::longValue, Duration.ZERO);
    for (LatePolicy policy : LatePolicy.values()) {
      Job job =
          builder ->
              countWords(
                      builder
                          .readJson("fast", Long.class)
                          .withEventTime(eventTime)
                          .mergeWith(builder.readJson("slow", Long.class).withEventTime(eventTime))
                          .map(_ -> "k"))
                  .withLatePolicy(policy);
      try (var harness = new JobHarness(job).withRestoreAfterEachRecord()) {
        harness.sendRecord("fast", "100");
        List.of("50", "50", "49").forEach(time -> harness.sendRecord("slow", time));

        assertThat(harness.queryJson("count", "k"))
            .contains(policy == LatePolicy.PROCESS ? "4" : "3");
        assertThat(harness.getRejectedRecords()).hasSize(policy == LatePolicy.REJECT ? 1 : 0);
      }
    }
  }

  @Test
  void restoresCheckpointOnlyIntoCompatibleJob() {
    try (var original = new JobHarness(createLastValueJob(OldProfile.class));
        var reduced = new JobHarness(createLastValueJob(ReducedProfile.class));
        var upgraded = new JobHarness(createLastValueJob(NewProfile.class));
        var incompatible = new JobHarness(createLastValueJob(Long.class))) {
      original.sendRecord("values", "{\"name\":\"Ada\",\"age\":36,\"removed_score\":0.5}");
      incompatible.sendRecord("values", "7");
      HarnessCheckpoint checkpoint = original.takeCheckpoint();

      assertThatThrownBy(() -> upgraded.restoreCheckpoint(checkpoint))
          .hasMessageContaining("suggests a rename");
      reduced.restoreCheckpoint(checkpoint);
      upgraded.restoreCheckpoint(reduced.takeCheckpoint());

      assertThat(upgraded.queryJson("last", "k"))
          .contains("{\"tags\":[],\"age\":36,\"name\":\"Ada\"}");
      assertThatThrownBy(() -> incompatible.restoreCheckpoint(checkpoint))
          .isInstanceOf(IncompatibleSchemaException.class);
      assertThat(incompatible.queryJson("last", "k")).contains("7");
    }
  }

  private static Stage<String> countWords(EventStream<String> words) {
    Stage<String> stage =
        words
            .keyBy(String.class, word -> word)
            .process(
                "counter",
                (word, context) -> {
                  context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + 1);
                  context.emit(word);
                });
    stage.writeJson("output", String.class, word -> word);
    return stage.withState(COUNT).withView("count", COUNT);
  }

  private static <T> Job createLastValueJob(Class<T> type) {
    var last = new ValueStateDescriptor<>("last", Codecs.of(type));
    return job ->
        job.readJson("values", type)
            .keyBy(type, _ -> "k")
            .process("stage", (value, context) -> context.get(last).set(value))
            .withState(last)
            .withView("last", last);
  }

  private static final class PaymentTimeout implements TwoInputKeyedFunction<String, Long, String> {
    static final ValueStateDescriptor<Long> DEADLINE =
        new ValueStateDescriptor<>("deadline", Codecs.LONG);

    @Override
    public void processFirst(String order, KeyedContext<String> context) {
      long deadline = context.getProcessingTime() + 100;
      context.get(DEADLINE).set(deadline);
      context.registerTimer(TimeDomain.PROCESSING_TIME, deadline);
    }

    @Override
    public void processSecond(Long payment, KeyedContext<String> context) {
      context.deleteTimer(TimeDomain.PROCESSING_TIME, context.get(DEADLINE).get());
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<String> context) {
      context.emit(context.getKey());
    }
  }
}
