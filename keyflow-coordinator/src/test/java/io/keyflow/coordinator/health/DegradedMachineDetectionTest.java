package io.keyflow.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.runtime.CpuContention;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Five machines of four workers, with one sample per second. Machine 0 has the symptoms. */
class DegradedMachineDetectionTest {
  private static final class Sample {
    double recordsPerSecond = 2_000;
    double cpuNanosPerRecord = 20_000;
    double taskUtilization = 0.05;
    double machineUtilization = 0.3;
    double lateHeartbeatsPerSecond;
    double queryStallFraction;
    double stolenCoreCount;
    double coreWaitFraction;
    double queryWaitFraction;
  }

  private final StragglerDetector detector = new StragglerDetector(Duration.ofSeconds(5), 0);
  private long nowNanos;
  private int affectedWorkerCount = 4;
  private double ordinaryStallFraction;
  private boolean isCaughtUp = true;
  private String evidence = "";

  @Test
  void findsMachineThatLosesHalfOfItsCoresToTheHypervisorFromItsStart() {
    assertThat(
            runUntilDegraded(
                (sample, second) -> {
                  sample.stolenCoreCount = second % 3 == 2 ? 3.3 : 4.3;
                  sample.lateHeartbeatsPerSecond = 0.3;
                }))
        .hasValue(15);
    assertThat(evidence).isEqualTo("its hypervisor withholds 54% of its CPU time");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsMachineThatLosesMostOfItsCoresAfterTwoSeconds(boolean isJobCaughtUp) {
    isCaughtUp = isJobCaughtUp;
    assertThat(
            runUntilDegraded(
                (sample, _) -> {
                  sample.stolenCoreCount = 4.8;
                  sample.cpuNanosPerRecord *= 2.8;
                  sample.lateHeartbeatsPerSecond = 0.3;
                  sample.queryStallFraction = 0.1;
                }))
        .as("the index of the sample")
        .hasValue(1);
    assertThat(evidence).isEqualTo("its hypervisor withholds 60% of its CPU time");
  }

  @Test
  void keepsMachineThatLosesMostOfItsCoresForSingleSeconds() {
    runSteadyState();
    assertThat(
            runUntilDegraded(
                (sample, second) -> {
                  sample.stolenCoreCount = second % 10 == 0 ? 5.5 : 1;
                  sample.lateHeartbeatsPerSecond = 0.3;
                }))
        .isEmpty();
  }

  @Test
  void keepsMachineWithOrdinaryStealTimeAndRareStalls() {
    runSteadyState();
    assertThat(
            runUntilDegraded(
                (sample, second) -> {
                  sample.stolenCoreCount = second % 10 == 0 ? 4 : 2.4;
                  sample.lateHeartbeatsPerSecond = 0.3;
                  sample.queryStallFraction = second % 30 == 0 ? 0.1 : 0;
                }))
        .isEmpty();
  }

  @Test
  void keepsMachineWhoseStealTimeDelaysNothing() {
    runSteadyState();
    assertThat(runUntilDegraded((sample, _) -> sample.stolenCoreCount = 4.3)).isEmpty();
  }

  @Test
  void findsMachineWhoseNeighborsDelayOnlyItsQueryThreads() {
    runSteadyState();
    assertThat(runUntilDegraded((sample, _) -> sample.queryWaitFraction = 0.6)).hasValue(15);
  }

  @Test
  void findsMachineThatStallsInBursts() {
    runSteadyState();
    assertThat(
            runUntilDegraded(
                (sample, second) -> sample.queryStallFraction = second % 5 == 0 ? 0.05 : 0))
        .hasValue(15);
    assertThat(evidence).isEqualTo("its queries wait over 100 ms for 5% of the time");
  }

  @Test
  void findsMachineThatStallsFromItsStartInBurstsFifteenSecondsApart() {
    assertThat(
            runUntilDegraded(
                (sample, second) -> sample.queryStallFraction = second % 18 < 3 ? 0.1 : 0))
        .hasValue(20);
  }

  @ParameterizedTest
  @CsvSource({"0.1, false", "0.3, true"})
  void findsOnlyAFarWorseMachineAmongLateOnes(double stallFraction, boolean isDegraded) {
    runSteadyState();
    ordinaryStallFraction = 0.015;

    OptionalInt seconds =
        runUntilDegraded((sample, _) -> sample.queryStallFraction = stallFraction);

    assertThat(seconds).isEqualTo(isDegraded ? OptionalInt.of(15) : OptionalInt.empty());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12, 20})
  void blamesNoMachineForStallsOfOneWorkerOrOfMostMachines(int workerCount) {
    runSteadyState();
    affectedWorkerCount = workerCount;
    assertThat(runUntilDegraded((sample, _) -> sample.queryStallFraction = 0.2)).isEmpty();
  }

  @Test
  void reportsNoSingleWorkerBeforeItsMachine() {
    runSteadyState();
    assertThat(runUntilDegraded((sample, _) -> sample.lateHeartbeatsPerSecond = 3)).hasValue(15);
  }

  @Test
  void keepsMachineWhoseWorkersCompile() {
    runSteadyState();
    assertThat(
            runUntilDegraded(
                (sample, _) -> {
                  sample.cpuNanosPerRecord *= 2.8;
                  sample.queryStallFraction = 0.05;
                }))
        .isEmpty();
  }

  @Test
  void keepsMachineThatAPreloadSaturates() {
    runSteadyState();
    isCaughtUp = false;
    assertThat(
            runUntilDegraded(
                (sample, _) -> {
                  sample.recordsPerSecond *= 10;
                  sample.stolenCoreCount = 4;
                  sample.queryStallFraction = 0.2;
                }))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0.5, true", "0.95, false"})
  void findsBottleneckOnlyIfItsWorkersDoNotGetTheirCores(double utilization, boolean isDegraded) {
    runSteadyState();
    isCaughtUp = false;
    OptionalInt seconds =
        runUntilDegraded(
            (sample, _) -> {
              sample.recordsPerSecond *= 0.8;
              sample.taskUtilization = 1;
              sample.machineUtilization = utilization;
              sample.coreWaitFraction = 0.5;
            });
    assertThat(seconds).isEqualTo(isDegraded ? OptionalInt.of(15) : OptionalInt.empty());
  }

  private void runSteadyState() {
    assertThat(runUntilDegraded((_, _) -> {})).isEmpty();
  }

  /** Returns the second of the first result within five minutes, which must name machine 0. */
  private OptionalInt runUntilDegraded(ObjIntConsumer<Sample> symptoms) {
    for (int second = 0; second < 300; second++) {
      var affected = new Sample();
      symptoms.accept(affected, second);
      var ordinary = new Sample();
      ordinary.queryStallFraction = ordinaryStallFraction;
      List<MemberLoad> members =
          IntStream.range(0, 20)
              .mapToObj(
                  index -> createLoad(index, index < affectedWorkerCount ? affected : ordinary))
              .toList();
      nowNanos += 1_000_000_000;
      var stragglers = detector.findStragglers(members, isCaughtUp, nowNanos);
      if (!stragglers.isEmpty()) {
        assertThat(stragglers.getFirst().incarnation()).isZero();
        assertThat(stragglers.getFirst().isWholeMachine()).isTrue();
        evidence = stragglers.getFirst().evidence();
        return OptionalInt.of(second);
      }
    }
    return OptionalInt.empty();
  }

  private static MemberLoad createLoad(int index, Sample sample) {
    return new MemberLoad(
        index,
        sample.recordsPerSecond,
        5_000,
        sample.cpuNanosPerRecord,
        sample.taskUtilization,
        sample.machineUtilization,
        sample.lateHeartbeatsPerSecond,
        false,
        "machine-" + index / 4,
        sample.queryStallFraction,
        new CpuContention(
            sample.stolenCoreCount / 8, sample.coreWaitFraction, sample.queryWaitFraction));
  }
}
