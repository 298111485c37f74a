package io.keyflow.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.runtime.CpuContention;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The costs are those of a run with 16 workers, six of which shared one core. */
class StragglerDetectorTest {
  private static final Duration STEP = Duration.ofMillis(100);
  private static final double STEADY_RATE = 2_000;
  private static final double NORMAL_COST_NANOS = 5_000;
  private static final double INFLATED_COST_NANOS = 100_000;
  private static final double CPU_COST_NANOS = 20_000;

  private final StragglerDetector detector = new StragglerDetector(Duration.ofSeconds(5), 0);
  private long nowNanos;

  @Test
  void keepsWorkerOnSaturatedMachineThroughoutABacklog() {
    assertThat(runUntilVerdict(600, createSlowLoad(STEADY_RATE, 1, 0.95), false)).isEmpty();
  }

  @Test
  void keepsWorkerOnMachineOfHalfTheSpeedThroughoutABacklog() {
    assertThat(runUntilVerdict(600, createSlowLoad(STEADY_RATE, 2.5, 0.95), false)).isEmpty();
  }

  @Test
  void keepsWorkerWhenABurstEndsTheSteadyState() {
    runSteadyState();

    assertThat(runUntilVerdict(600, createSlowLoad(1.2 * STEADY_RATE, 1, 0.95), false)).isEmpty();
  }

  @Test
  void keepsWorkerAfterAPause() {
    runSteadyState();

    assertThat(runUntilVerdict(2, createSlowLoad(STEADY_RATE / 2, 1, 0.1), false)).isEmpty();
    runSteadyState();
  }

  @Test
  void findsWorkerWhoseThroughputFallsAfterTheUnhealthyTimeout() {
    runSteadyState();

    assertThat(runUntilVerdict(600, createSlowLoad(STEADY_RATE / 2, 1, 0.95), false)).hasValue(5);
  }

  @Test
  void findsWorkerThatIsDeniedItsCoresDuringABacklog() {
    assertThat(runUntilVerdict(600, createSlowLoad(STEADY_RATE, 1, 0.1), false)).hasValue(30);
  }

  @Test
  void findsWorkerThatNeedsManyTimesTheCpuTimeDuringABacklog() {
    assertThat(runUntilVerdict(600, createSlowLoad(STEADY_RATE, 10, 0.95), false)).hasValue(30);
  }

  @Test
  void findsWorkerThatIsSlowFromItsStartOnAHalfIdleMachineDuringABacklog() {
    assertThat(runUntilVerdict(600, createSlowLoad(STEADY_RATE, 1, 0.5), false))
        .as("seconds until the slow worker is found")
        .hasValue(90);
  }

  /**
   * A cold start slows many workers, on machines whose other processes use the rest of the cores.
   */
  @Test
  void keepsManySlowWorkersOnHalfIdleMachinesThroughoutABacklog() {
    assertThat(findsAnyOfManySlowWorkers(new CpuContention(0, 0.6, 0))).isFalse();
  }

  @Test
  void findsManySlowWorkersThatDoNotWaitForACoreDuringABacklog() {
    assertThat(findsAnyOfManySlowWorkers(CpuContention.NONE)).isTrue();
  }

  private boolean findsAnyOfManySlowWorkers(CpuContention contention) {
    var random = new Random(1);
    for (int step = 0; step < 6000; step++) {
      List<MemberLoad> members =
          LongStream.range(0, 16)
              .mapToObj(
                  incarnation ->
                      incarnation < 6 && random.nextDouble() < 0.7
                          ? createSlowLoad(incarnation, STEADY_RATE, 1, 0.5, contention)
                          : createNormalLoad(incarnation))
              .toList();
      nowNanos += STEP.toNanos();
      if (!detector.findStragglers(members, false, nowNanos).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  @Test
  void findsWorkerThatIsSlowFromItsStartOnAMostlyBusyMachineDuringABacklog() {
    assertThat(runUntilVerdict(600, createSlowLoad(STEADY_RATE, 1, 0.7), false))
        .as("seconds until the slow worker is found")
        .isPresent();
  }

  @Test
  void findsWorkerThatIsSlowFromItsStartWithoutABacklog() {
    assertThat(runUntilVerdict(600, createSlowLoad(STEADY_RATE, 1, 0.95), true)).hasValue(30);
  }

  @Test
  void findsWorkerWhoseThroughputFallsSlightlyAfterTwiceTheUnhealthyTimeout() {
    runSteadyState();

    assertThat(runUntilVerdict(600, createSlowLoad(0.95 * STEADY_RATE, 1, 0.95), false))
        .hasValue(10);
  }

  @Test
  void findsWorkerThatIsSlowerThanSaturationExplainsDespiteSlightlyMoreInput() {
    runSteadyState();
    var load =
        new MemberLoad(
            0,
            1.1 * STEADY_RATE,
            100 * NORMAL_COST_NANOS,
            CPU_COST_NANOS,
            1,
            0.95,
            0,
            false,
            "machine",
            0,
            CpuContention.NONE);

    assertThat(runUntilVerdict(600, load, false)).hasValue(5);
  }

  private void runSteadyState() {
    assertThat(runUntilVerdict(20, createNormalLoad(0), true)).isEmpty();
  }

  /** Returns after how many seconds worker 0, which has {@code load}, is found to be slow. */
  private OptionalInt runUntilVerdict(int maxSeconds, MemberLoad load, boolean isCaughtUp) {
    List<MemberLoad> members = List.of(load, createNormalLoad(1), createNormalLoad(2));
    for (Duration elapsed = Duration.ZERO;
        elapsed.toSeconds() < maxSeconds;
        elapsed = elapsed.plus(STEP)) {
      nowNanos += STEP.toNanos();
      var straggler = detector.findStragglers(members, isCaughtUp, nowNanos).stream().findFirst();
      if (straggler.isPresent()) {
        assertThat(straggler.get().incarnation()).isZero();
        return OptionalInt.of(Math.toIntExact(elapsed.toSeconds()));
      }
    }
    return OptionalInt.empty();
  }

  private static MemberLoad createNormalLoad(long incarnation) {
    return new MemberLoad(
        incarnation,
        STEADY_RATE,
        NORMAL_COST_NANOS,
        CPU_COST_NANOS,
        0.05,
        0.3,
        0,
        false,
        "machine",
        0,
        CpuContention.NONE);
  }

  private static MemberLoad createSlowLoad(
      double recordsPerSecond, double cpuCostFactor, double machineUtilization) {
    return createSlowLoad(
        0, recordsPerSecond, cpuCostFactor, machineUtilization, CpuContention.NONE);
  }

  private static MemberLoad createSlowLoad(
      long incarnation,
      double recordsPerSecond,
      double cpuCostFactor,
      double machineUtilization,
      CpuContention contention) {
    return new MemberLoad(
        incarnation,
        recordsPerSecond,
        INFLATED_COST_NANOS,
        cpuCostFactor * CPU_COST_NANOS,
        0.9,
        machineUtilization,
        2,
        false,
        "machine",
        0,
        contention);
  }
}
