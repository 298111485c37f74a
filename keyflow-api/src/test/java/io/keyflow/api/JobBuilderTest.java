package io.keyflow.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.LatePolicy;
import io.keyflow.api.window.Windows;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JobBuilderTest {
  private static final ValueStateDescriptor<Long> COUNT =
      new ValueStateDescriptor<>("count", Codecs.LONG);

  @Test
  void namesCauseOfInvalidDefinition() {
    assertRejected(job -> {}, "The job has no source");
    assertRejected(
        job -> job.readJson("words", String.class), "Source 'words' leads to no stage or sink");
    assertRejected(job -> addStage(job, "words"), "More than one source or stage is named 'words'");
    assertRejected(job -> addStage(job, "a/b"), "The name 'a/b'");
    assertRejected(
        job -> addStage(job, "s").withState(COUNT, COUNT), "state of stage 's' is named 'count'");
    assertRejected(job -> addStage(job, "s").withView("v", COUNT), "undeclared state 'count'");
    assertRejected(
        job -> addStage(job, "s").withState(COUNT).withView("v", COUNT).withView("v", COUNT),
        "view is named 'v'");
    assertRejected(job -> addStage(job, "s").withTimeToLive(Duration.ZERO), "at least 1 ms");
    assertRejected(
        job -> addStage(job, "s").withLatePolicy(LatePolicy.DROP), "requires event time");
    assertRejected(
        job ->
            readWords(job)
                .aggregateWindows(
                    "s",
                    Windows.ofTumbling(Duration.ofHours(1)),
                    Codecs.STRING,
                    () -> "",
                    String::concat),
        "requires event time");
  }

  @Test
  void appliesParametersAndRejectsUnknownOrInvalidOnes() {
    Job job =
        builder ->
            addStage(builder, "s")
                .withTimeToLive(builder.getParameter("ttl", Duration.ofDays(1), Duration::parse));

    assertThat(JobBuilder.buildGraph(job).stages().getFirst().timeToLive()).hasDays(1);
    assertThat(JobBuilder.buildGraph(job, Map.of("ttl", "P2D")).stages().getFirst().timeToLive())
        .hasDays(2);
    assertThatThrownBy(() -> JobBuilder.buildGraph(job, Map.of("tll", "P2D")))
        .hasMessageContaining("'tll' is unknown. The job's parameters are [ttl]");
    assertThatThrownBy(() -> JobBuilder.buildGraph(job, Map.of("ttl", "x")))
        .hasMessageContaining("'ttl' has the invalid value 'x'");
  }

  private static KeyedStream<String> readWords(JobBuilder job) {
    return job.readJson("words", String.class).keyBy(String.class, word -> word);
  }

  private static Stage<Void> addStage(JobBuilder job, String name) {
    return readWords(job).process(name, (word, context) -> {});
  }

  private static void assertRejected(Job job, String expectedMessage) {
    assertThatThrownBy(() -> JobBuilder.buildGraph(job))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }
}
