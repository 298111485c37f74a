package io.keyflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.Omittable;
import io.keyflow.api.state.ValueStateDescriptor;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * A type whose empty values share a JSON form is valid for events and state, but not for output.
 */
class NestedOptionalOutputTest {
  record Patch(String id, Optional<Omittable<String>> note) {}

  private static final ValueStateDescriptor<Patch> PATCH =
      new ValueStateDescriptor<>("patch", Codecs.of(Patch.class));

  @Test
  void refusesAViewAndASinkByName() {
    assertThatThrownBy(
            () -> new JobHarness(job -> storePatches(job).withView("patches", PATCH)).close())
        .hasMessageContainingAll("View 'patches'", "Patch.note");
    assertThatThrownBy(
            () ->
                new JobHarness(job -> storePatches(job).writeJson("output", Patch.class, Patch::id))
                    .close())
        .hasMessageContainingAll("JSON output", "Patch.note");
  }

  @Test
  void keepsSuchEventsAndState() {
    Job job =
        builder -> storePatches(builder).map(Patch::id).writeJson("output", String.class, id -> id);
    try (JobHarness harness = new JobHarness(job).withRestoreAfterEachRecord()) {
      harness.sendRecord("patches", "{\"id\":\"a\",\"note\":\"n\"}");

      assertThat(harness.getOutput("output")).map(OutputRecord::key).containsExactly("a");
    }
  }

  private static Stage<Patch> storePatches(JobBuilder job) {
    return job.readJson("patches", Patch.class)
        .keyBy(Patch.class, Patch::id)
        .<Patch>process(
            "store",
            (patch, context) -> {
              context.get(PATCH).set(patch);
              context.emit(patch);
            })
        .withState(PATCH);
  }
}
