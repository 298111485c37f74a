package io.keyflow.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.BalanceStatus.State;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.assignment.Move;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.LoadReport;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.routing.KeyGroups;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImbalanceDetectorTest {
  private static final double EVEN_LOAD = ModelCluster.RECORDS_PER_SECOND / KeyGroups.COUNT;
  private static final int SHARE = KeyGroups.COUNT / 4;

  private ModelCluster cluster = new ModelCluster(4, 4);
  private final ImbalanceDetector detector = new ImbalanceDetector();
  private final LoadAverages averages = new LoadAverages(KeyGroups.COUNT, 5);
  private Shortages shortages =
      new Shortages(cluster.listIncarnations(), cluster.listIncarnations());
  private State state = State.MEASURING;

  @Test
  void movesNothingInAnEvenClusterWithNoisyLoads() {
    Random random = new Random(1);

    assertThat(
            runIntervals(
                100,
                _ -> {
                  for (int start = 0; start < KeyGroups.COUNT; start += SHARE) {
                    Arrays.fill(
                        cluster.loads, start, start + SHARE, EVEN_LOAD * 2 * random.nextDouble());
                  }
                }))
        .isEmpty();
  }

  @Test
  void ignoresBurstsOfOneWorker() {
    assertThat(
            runIntervals(
                100,
                interval ->
                    Arrays.fill(cluster.loads, 0, SHARE, EVEN_LOAD * (interval % 10 < 3 ? 20 : 1))))
        .isEmpty();
  }

  @Test
  void removesALastingImbalanceOfLoadOnce() {
    Arrays.fill(cluster.loads, 0, SHARE, 3 * EVEN_LOAD);

    assertThat(runIntervals(100, _ -> {})).containsExactly(5);
    assertThat(cluster.computeGreatestRatio(cluster::getLoad)).isLessThan(1.1);
    assertThat(state).isEqualTo(State.BALANCED);
  }

  @Test
  void removesALastingImbalanceOfSizeOnce() {
    Arrays.fill(cluster.bytes, 0, SHARE, 1_500_000);

    assertThat(runIntervals(100, _ -> {})).containsExactly(5);
    assertThat(cluster.computeGreatestRatio(cluster::getBytes)).isLessThan(1.4);
  }

  /** S3. */
  @Test
  void ignoresAnImbalanceAmongWorkersWithSpareCpuTimeAndMemory() {
    Arrays.fill(cluster.loads, 0, SHARE, 3 * EVEN_LOAD);
    Arrays.fill(cluster.bytes, 0, SHARE, 1_500_000);
    shortages = new Shortages(Set.of(), Set.of());

    assertThat(runIntervals(30, _ -> {})).isEmpty();
    assertThat(state).isEqualTo(State.BALANCED);
  }

  /** S2. Every reader is above its share, but only one is short of CPU time. */
  @Test
  void relievesOneOfAThousandWorkersWithFewMoves() {
    cluster = new ModelCluster(1000, 400);
    shortages = new Shortages(Set.of(1L), Set.of());
    Assignment before = cluster.assignment;

    assertThat(runIntervals(8, _ -> {})).containsExactly(5);
    assertThat(Move.listMoves(before, cluster.assignment))
        .hasSizeBetween(1, 8)
        .allMatch(move -> move.sender().getIncarnation() == 1);
  }

  @Test
  void relievesManyWorkersInSteps() {
    cluster = new ModelCluster(64, 64);
    Arrays.fill(cluster.bytes, 100);
    Arrays.fill(cluster.loads, 0, KeyGroups.COUNT / 8, 4 * EVEN_LOAD);
    shortages = new Shortages(cluster.listIncarnations(), Set.of());

    assertThat(runIntervals(40, _ -> {})).containsExactly(5, 11);
    assertThat(cluster.computeGreatestRatio(cluster::getLoad)).isLessThan(1.25);
  }

  @Test
  void relievesAWorkerThatIsNearlyFull() {
    long bytes = (long) cluster.getBytes(cluster.assignment.getWorkers(0));
    cluster.capacities.put(1L, bytes + 1);

    assertThat(runIntervals(100, _ -> {})).containsExactly(5);
    assertThat(cluster.getBytes(cluster.assignment.getWorkers(0))).isLessThan(0.85 * bytes);
  }

  @ParameterizedTest
  @CsvSource({"4, 4", "1000, 200", "1024, 1"})
  void relievesAWorkerBeforeItsInputPauses(int workerCount, int splitCount) {
    cluster = new ModelCluster(workerCount, splitCount);
    WorkerAssignment worker = cluster.assignment.getWorkers(3);
    long incarnation = worker.getWorker().getIncarnation();
    cluster.capacities.put(incarnation, (long) (cluster.getBytes(worker) / 0.85));
    shortages = new Shortages(Set.of(), Set.of(incarnation));

    assertThat(runIntervals(8, _ -> {})).containsExactly(5);
    assertThat(cluster.getBytes(cluster.assignment.getWorkers(3)))
        .isLessThanOrEqualTo(0.79 * cluster.capacities.get(incarnation));
  }

  @Test
  void movesNothingForAHotKey() {
    cluster.loads[7] = 2_000_000;

    assertThat(runIntervals(30, _ -> {})).isEmpty();
    assertThat(state).isEqualTo(State.INDIVISIBLE);
  }

  /** The hot key alone has 1.2 times the mean load, so the move gains less than 15%. */
  @Test
  void reachesABalanceByMovingTheOtherKeyGroupsOfAHotKeysOwner() {
    Arrays.fill(cluster.bytes, 100);
    Arrays.fill(cluster.splitLoads, 0);
    Arrays.fill(cluster.loads, 0, SHARE, 0.15 * EVEN_LOAD);
    cluster.loads[7] = 1.37 * SHARE * EVEN_LOAD;
    assertThat(cluster.computeGreatestRatio(cluster::getLoad)).isGreaterThan(1.3);

    assertThat(runIntervals(100, _ -> {})).containsExactly(5);

    assertThat(cluster.computeGreatestRatio(cluster::getLoad)).isLessThan(1.25);
    assertThat(state).isEqualTo(State.BALANCED);
  }

  @Test
  void movesNothingForAHotSplit() {
    cluster.splitLoads[2] = 2_000_000;

    assertThat(runIntervals(30, _ -> {})).isEmpty();
    assertThat(state).isEqualTo(State.INDIVISIBLE);
  }

  @Test
  void stopsFollowingAHotRangeThatKeepsMoving() {
    List<Integer> moves =
        runIntervals(
            300,
            interval -> {
              int start = interval / 16 % 4 * SHARE;
              Arrays.fill(cluster.loads, EVEN_LOAD);
              Arrays.fill(cluster.loads, start, start + SHARE, 5 * EVEN_LOAD);
            });

    assertThat(moves).hasSizeBetween(1, 4);
  }

  /** Applies each proposed move, and returns the intervals in which there was one. */
  private List<Integer> runIntervals(int count, IntConsumer changeLoads) {
    List<Integer> moves = new ArrayList<>();
    for (int interval = 0; interval < count; interval++) {
      changeLoads.accept(interval);
      LoadReport report = createReport();
      averages.recordSizes(report);
      averages.recordRates(report);
      ImbalanceDetector.Evaluation evaluation =
          detector.evaluateInterval(
              cluster.createPlanner(averages.createProfile(1)),
              cluster.createPlanner(),
              shortages,
              Map.of());
      state = evaluation.state();
      if (evaluation.move().isPresent()) {
        cluster.applyAssignment(evaluation.move().get().target());
        detector.recordRebalancing();
        moves.add(interval);
      }
    }
    return moves;
  }

  private LoadReport createReport() {
    var keyGroups = new BitSet();
    keyGroups.set(0, KeyGroups.COUNT);
    LoadReport.Builder report =
        LoadReport.newBuilder()
            .setDurationNanos(5_000_000_000L)
            .setKeyGroups(KeyGroupSets.encode(keyGroups));
    for (int keyGroup = 0; keyGroup < KeyGroups.COUNT; keyGroup++) {
      report
          .addRecordCounts(Math.round(5 * cluster.loads[keyGroup]))
          .addStateBytes((long) cluster.bytes[keyGroup]);
    }
    for (int index = 0; index < cluster.splits.size(); index++) {
      report
          .addSplitsBuilder()
          .setId(cluster.splits.get(index))
          .setRecordCount(Math.round(5 * cluster.splitLoads[index]));
    }
    return report.build();
  }
}
