package io.keyflow.bench.fault;

import io.keyflow.bench.cluster.TestCluster;
import io.keyflow.bench.network.VirtualMachines;
import io.keyflow.cli.local.NodeRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;

/**
 * A background condition: a fifth of the worker machines lose half of their CPU time in irregular
 * bursts, as virtual machines do on an oversubscribed host. Each machine has its own sequence of
 * bursts, which stop all its workers together.
 */
public final class CpuNoise implements AutoCloseable {
  private static final int MACHINES_PER_NOISY_MACHINE = 5;
  private static final long MIN_BURST_NANOS = 10_000_000;

  /** Most bursts are short, but most of the lost time is in those that make queries late. */
  private static final double MAX_TO_MIN_BURST_RATIO = 25;

  private final List<String> workers = new ArrayList<>();
  private final List<ProcessThrottle> throttles = new ArrayList<>();

  /** Starts the bursts on at least one machine. */
  public CpuNoise(TestCluster cluster, VirtualMachines machines, long seed) {
    var random = new Random(seed);
    for (List<String> machine :
        selectMachines(
            cluster.getNodeNames(NodeRole.WORKER).stream()
                .map(machines::listNodesBeside)
                .distinct()
                .toList(),
            random)) {
      workers.addAll(machine);
      var machineRandom = new Random(random.nextLong());
      throttles.add(
          new ProcessThrottle(
              cluster.getProcesses(), machine, () -> sampleBurstLength(machineRandom), 1));
    }
  }

  static <T> List<T> selectMachines(List<T> machines, RandomGenerator random) {
    List<T> shuffled = new ArrayList<>(machines);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, Math.ceilDiv(machines.size(), MACHINES_PER_NOISY_MACHINE));
  }

  /** Returns a log-uniform length from 10 to 250 ms. */
  static Duration sampleBurstLength(RandomGenerator random) {
    return Duration.ofNanos(
        (long) (MIN_BURST_NANOS * Math.pow(MAX_TO_MIN_BURST_RATIO, random.nextDouble())));
  }

  /** Returns the workers of the noisy machines. */
  public List<String> getWorkers() {
    return List.copyOf(workers);
  }

  @Override
  public void close() {
    throttles.forEach(ProcessThrottle::close);
  }
}
