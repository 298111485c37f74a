package io.keyflow.operators;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.evolution.JobComparison;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.Removals;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.state.DetachedKeyGroup;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StateMigrationTest {
  private record Before(String name, long removed) {}

  private record After(String name) {}

  private record Extended(Optional<Long> added, long removed, String name) {}

  @Test
  void exportsTheBlocksOfAnEarlierJobInThePresentTypes() {
    assertRestoredChain(After.class, "");
    assertRestoredChain(Extended.class, "\"removed\":1,");
  }

  @Test
  void exportOmitsAnExpiredKeyUnlessItIsHeld() {
    var value = new ValueStateDescriptor<>("value", Codecs.STRING);
    KeyedFunction<String, String> function =
        (event, key) -> {
          if (event.equals("bad")) {
            throw new IllegalStateException("the event is bad");
          }
          key.get(value).set(event);
        };
    var lines = new ArrayList<String>();
    try (var test =
        new TestOperator(function, stage -> stage.withState(value).withView("value", value))) {
      var clocks = new StateExporter.Clocks(100, _ -> 50);
      var exporter = new StateExporter(StageSchema.of(test.stage), 5, Optional.of(clocks));
      test.sendEvents("held", 10, "kept", "bad");
      test.sendEvents("expired", 10, "omitted");
      try (DetachedKeyGroup copy = exporter.createDetachedKeyGroup(0)) {
        test.copyCheckpoint(1, copy);
        exporter.exportKeyGroup(copy, _ -> new byte[0], line -> lines.add(new String(line, UTF_8)));
      }
    }

    assertThat(String.join("\n", lines)).contains("kept").doesNotContain("omitted");
  }

  private static void assertRestoredChain(Class<?> newType, String expectedFieldPrefix) {
    var oldValue = new ValueStateDescriptor<>("value", Codecs.of(Before.class));
    var oldList = new ListStateDescriptor<>("list", Codecs.of(Before.class), 2);
    var oldMap = new MapStateDescriptor<>("map", Codecs.LONG, Codecs.of(Before.class));
    KeyedFunction<String, String> oldFunction =
        (event, key) -> {
          key.get(oldValue).set(new Before(event, 1));
          key.get(oldList).add(new Before(event, 1));
          key.get(oldMap).put(9L, new Before(event, 1));
          key.registerTimer(TimeDomain.EVENT_TIME, 77);
        };
    var newValue = new ValueStateDescriptor<>("value", Codecs.of(newType));
    StateDescriptor[] newStates = {
      new MapStateDescriptor<>("map", Codecs.LONG, Codecs.of(newType)),
      new ValueStateDescriptor<>("unused", Codecs.LONG),
      new ListStateDescriptor<>("list", Codecs.of(newType), 3),
      newValue
    };
    var lines = new ArrayList<String>();

    try (var before =
            new TestOperator(
                oldFunction,
                stage -> stage.withState(oldValue, oldList, oldMap).withView("value", oldValue));
        var after =
            new TestOperator(
                (_, _) -> {}, stage -> stage.withState(newStates).withView("value", newValue))) {
      StageSchema schema =
          JobComparison.compare(
                  new JobSchema(List.of(StageSchema.of(before.stage))),
                  new JobSchema(List.of(StageSchema.of(after.stage))),
                  Removals.NONE,
                  Set.of())
              .requireSchema()
              .stages()
              .getFirst();
      var exporter = new StateExporter(schema, 5);
      DetachedKeyGroup migrated = exporter.createDetachedKeyGroup(0);
      before.sendEvents("key", 10, "a", "b");
      before.copyCheckpoint(1, migrated);
      before.sendEvents("key", 20, "c");
      before.copyCheckpoint(2, migrated);
      try (migrated) {
        exporter.exportKeyGroup(
            migrated, _ -> new byte[0], line -> lines.add(new String(line, UTF_8)));
      }
    }

    assertThat(lines)
        .containsExactlyInAnyOrder(
            """
        {"stage":"stage","key":"key","version":3,"updated_at":20,"states":{\
        "value":{"name":"c"},"list":[{"name":"b"},{"name":"c"}],\
        "map":[{"key":9,"value":{"name":"c"}}]}}\
        """
                .replace("{\"name", "{" + expectedFieldPrefix + "\"name"),
            """
        {"stage":"stage","key":"key","timer":{"domain":"EVENT_TIME","timestamp":77}}\
        """);
  }
}
