package io.keyflow.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TwoHopTopologyTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7, 25, 127, 128, 200, 1000})
  void reachesEveryOwnerOverFewChannelsOnWhichBothEndsAgree(int workerCount) {
    var topology = new TwoHopTopology(createPositions(workerCount));
    List<int[]> firstSenders =
        IntStream.range(0, workerCount)
            .mapToObj(worker -> topology.listSenders(0, worker))
            .toList();

    for (int sender = 0; sender < workerCount; sender++) {
      Set<Integer> reachedOwners = new HashSet<>();
      for (int relay : topology.listReceivers(0, sender)) {
        assertThat(firstSenders.get(relay)).contains(sender);
        for (int owner : topology.listReceivers(1, relay)) {
          if (topology.getReceiver(0, sender, owner) == relay
              && Arrays.binarySearch(topology.listSenders(1, owner), relay) >= 0) {
            reachedOwners.add(owner);
          }
        }
      }
      assertThat(reachedOwners).hasSize(workerCount);
      assertThat(firstSenders.get(sender).length + topology.listSenders(1, sender).length)
          .isLessThanOrEqualTo((int) (3 * Math.sqrt(workerCount)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 1000})
  void needsFewNewConnectionsWhenAWorkerIsLost(int workerCount) {
    double[] positions = createPositions(workerCount);

    Set<List<Double>> newConnections =
        listConnections(Arrays.copyOfRange(positions, 1, workerCount));
    newConnections.removeAll(listConnections(positions));

    assertThat(newConnections.size()).isLessThanOrEqualTo((int) (2 * Math.sqrt(workerCount)));
  }

  private static double[] createPositions(int workerCount) {
    return IntStream.range(0, workerCount)
        .mapToDouble(worker -> (worker + 0.5) / workerCount)
        .toArray();
  }

  private static Set<List<Double>> listConnections(double[] positions) {
    var topology = new TwoHopTopology(positions);
    Set<List<Double>> connections = new HashSet<>();
    for (int hop = 0; hop < 2; hop++) {
      for (int sender = 0; sender < positions.length; sender++) {
        for (int receiver : topology.listReceivers(hop, sender)) {
          connections.add(
              List.of(
                  positions[Math.min(sender, receiver)], positions[Math.max(sender, receiver)]));
        }
      }
    }
    return connections;
  }
}
