package io.keyflow.worker.shuffle;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BudgetFlushPolicyTest {
  private final EventQueue events = new EventQueue();
  private final SimulatedProcess process =
      new SimulatedProcess(events, new SimulatedNetwork(events), "worker-0");
  private int wakeUpCount;

  /** The last two rows reach the longest and the shortest wait. */
  @ParameterizedTest
  @CsvSource({"1, 500, 500", "4, 500, 2000", "4, 125, 500", "4, 10, 400", "4, 5000, 2000"})
  void wakesEachBusyTaskWithinTheMessageBudget(int taskCount, int budget, int expectedWakeUpCount) {
    List<ChannelWriter> taskInputs = createTaskInputs(taskCount);
    FlushPolicy policy = createPolicy(budget, taskInputs);

    for (int step = 0; step < 4000; step++) {
      writeToAllTasks(policy, taskInputs);
      events.runFor(Duration.ofNanos(250_000));
    }

    assertThat(wakeUpCount).isCloseTo(expectedWakeUpCount, Percentage.withPercentage(10));
  }

  @Test
  void wakesIdleTasksAtOnce() {
    List<ChannelWriter> taskInputs = createTaskInputs(4);
    FlushPolicy policy = createPolicy(125, taskInputs);
    writeToAllTasks(policy, taskInputs);
    events.runFor(Duration.ofMillis(11));

    writeToAllTasks(policy, taskInputs);

    assertThat(wakeUpCount).isEqualTo(8);
  }

  private List<ChannelWriter> createTaskInputs(int taskCount) {
    return Stream.generate(() -> new Channel(() -> wakeUpCount++, () -> {}))
        .limit(taskCount)
        .map(channel -> new ChannelWriter(channel, new BatchPool()))
        .toList();
  }

  private FlushPolicy createPolicy(int budget, List<ChannelWriter> taskInputs) {
    return new BudgetFlushPolicy(
        process.createScheduler("shuffle"),
        process.getClock(),
        SECONDS.toNanos(1) / budget,
        List.of(),
        taskInputs);
  }

  private void writeToAllTasks(FlushPolicy policy, List<ChannelWriter> taskInputs) {
    taskInputs.forEach(input -> input.getBuffer().writeLong(0));
    policy.requestFlush(process.getClock().getElapsedNanos(), true);
  }
}
