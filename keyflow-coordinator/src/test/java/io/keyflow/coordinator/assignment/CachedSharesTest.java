package io.keyflow.coordinator.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.CachedKeyGroups;
import io.keyflow.protocol.control.WorkerDescriptor;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** K12. The workers 1 and 2 have owned 120 key groups, and later numbers are new processes. */
class CachedSharesTest {
  private static final int KEY_GROUP_COUNT = 120;

  @Test
  void prefersTheMoreRecentOfTwoDisksWithTheSameKeyGroups() {
    assertThat(planRestart(Map.of(3L, createCache(5, 60, 120), 4L, createCache(9, 60, 120)), 3, 4))
        .containsExactly(createRange(0, 60), createRange(60, 120));
  }

  @Test
  void returnsKeyGroupsToAWorkerThatWasStoppedFirst() {
    assertThat(planRestart(Map.of(3L, createCache(9, 0, 120), 4L, createCache(5, 0, 60)), 3, 4))
        .containsExactly(createRange(60, 120), createRange(0, 60));
  }

  @Test
  void takesNothingFromASurvivor() {
    assertThat(planRestart(Map.of(3L, createCache(9, 0, 120)), 1, 3))
        .containsExactly(createRange(0, 60), createRange(60, 120));
  }

  @Test
  void fillsAnAdditionalWorkerFromTheOthers() {
    List<BitSet> shares =
        planRestart(Map.of(3L, createCache(9, 60, 120), 4L, createCache(9, 0, 60)), 3, 4, 5);

    assertThat(shares).extracting(BitSet::cardinality).containsOnly(40);
    assertThat(shares.get(0).stream()).allMatch(keyGroup -> keyGroup >= 60);
    assertThat(shares.get(1).stream()).allMatch(keyGroup -> keyGroup < 60);
  }

  private static List<BitSet> planRestart(Map<Long, CachedKeyGroups> caches, long... incarnations) {
    Assignment former =
        createPlanner(Assignment.getDefaultInstance())
            .planAssignment(createWorkers(1, 2), List.of())
            .orElseThrow();
    return createPlanner(former)
        .planCachedRestore(caches, createWorkers(incarnations), List.of(), Map.of())
        .orElseThrow()
        .getWorkersList()
        .stream()
        .map(share -> KeyGroupSets.decode(share.getKeyGroups()))
        .toList();
  }

  private static AssignmentPlanner createPlanner(Assignment current) {
    return new AssignmentPlanner(
        KEY_GROUP_COUNT, current, current, 0, Map.of(), Map.of(), LoadProfile.NONE);
  }

  private static List<WorkerDescriptor> createWorkers(long... incarnations) {
    return LongStream.of(incarnations)
        .mapToObj(
            incarnation ->
                WorkerDescriptor.newBuilder()
                    .setIncarnation(incarnation)
                    .setName("worker-" + incarnation)
                    .setMachine("machine-" + incarnation)
                    .setKeyedTaskCount(1)
                    .setSourceTaskCount(1)
                    .build())
        .toList();
  }

  private static CachedKeyGroups createCache(long checkpointId, int start, int end) {
    return CachedKeyGroups.newBuilder()
        .setCheckpointId(checkpointId)
        .setKeyGroups(KeyGroupSets.encode(createRange(start, end)))
        .build();
  }

  private static BitSet createRange(int start, int end) {
    var keyGroups = new BitSet();
    keyGroups.set(start, end);
    return keyGroups;
  }
}
