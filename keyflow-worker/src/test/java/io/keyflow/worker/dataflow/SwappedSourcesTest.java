package io.keyflow.worker.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.Job;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.TwoInputKeyedFunction;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A held event follows its split when a change of the job gives that to another source. */
class SwappedSourcesTest {
  /** Fails until {@code isFixed}, and then lists the index of the input that receives the event. */
  private record InputRecorder(boolean isFixed, List<Integer> inputIndexes)
      implements TwoInputKeyedFunction<Event, Event, Void> {
    @Override
    public void processFirst(Event event, KeyedContext<Void> context) {
      recordInput(0);
    }

    @Override
    public void processSecond(Event event, KeyedContext<Void> context) {
      recordInput(1);
    }

    private void recordInput(int inputIndex) {
      if (!isFixed) {
        throw new IllegalStateException("not fixed");
      }
      inputIndexes.add(inputIndex);
    }
  }

  @Test
  void heldEventOfAPartitionKeepsItsInput() {
    assertThat(swapSources(/* identifiesData= */ true)).containsExactly(0);
  }

  @Test
  @ExpectedFailure(bug = "253", message = "the receiving input")
  void heldEventOfAFileKeepsItsInput() {
    assertThat(swapSources(/* identifiesData= */ false))
        .as("the receiving input")
        .containsExactly(0);
  }

  /** Holds an event of input 0, and swaps the sources' names together with their splits. */
  private static List<Integer> swapSources(boolean identifiesData) {
    List<Integer> inputIndexes = new ArrayList<>();
    try (var cluster = new TestCluster(1, 1)) {
      if (identifiesData) {
        cluster.table.enableDataIdentity();
      }
      cluster.addSecondSource();
      cluster.secondSourceSplitName = "00"; // The same index, but not the other source's name.
      cluster.startJob(
          defineJob(TestCluster.SOURCE_NAME, "table", new InputRecorder(false, inputIndexes)),
          1,
          Map.of());
      cluster.source.appendRecord(0, new Event(TestCluster.KEYS.getFirst(), "", 0).toJson());
      cluster.advanceMillis(1000);
      cluster.takeCheckpoint();
      cluster.firstSourceSplitPrefix = "0";
      cluster.secondSourceSplitName = "0";
      cluster.source.compactAllRecords(0);
      cluster.createWorkers(
          defineJob("table", TestCluster.SOURCE_NAME, new InputRecorder(true, inputIndexes)),
          1,
          Map.of());

      cluster.startAttempt(List.of(cluster.workers.getLast()));
      cluster.advanceMillis(10_000);
    }
    return inputIndexes;
  }

  private static Job defineJob(String firstSource, String secondSource, InputRecorder function) {
    return builder ->
        builder
            .readJson(firstSource, Event.class)
            .keyBy(Event.class, Event::key)
            .processWith(
                "first",
                builder.readJson(secondSource, Event.class).keyBy(Event.class, Event::key),
                function);
  }
}
