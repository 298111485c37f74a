package io.keyflow.tests.simulation.cluster;

import io.keyflow.runtime.config.CheckpointConfig;
import io.keyflow.runtime.config.ClusterConfig;
import io.keyflow.runtime.config.LeaseConfig;
import io.keyflow.runtime.config.RecoveryConfig;
import io.keyflow.runtime.config.Settings;
import io.keyflow.tests.simulation.workload.JobShape;
import io.keyflow.worker.WorkerConfig;
import io.keyflow.worker.shuffle.ShuffleConfig;
import io.keyflow.worker.task.SourceConfig;
import java.util.HashMap;
import java.util.Map;

/**
 * The shape of a simulated cluster.
 *
 * @param settings configuration keys of the sections in {@link Sections} that differ from their
 *     defaults
 */
public record ClusterSpec(
    int workerCount,
    int workersPerMachine,
    int splitCount,
    JobShape job,
    Map<String, String> settings,
    boolean hasZones) {
  /** With {@code hasZones}, the machines take this many zones in turn. */
  public static final int ZONE_COUNT = 3;

  /** The value of {@code cluster.coordinators} for five coordinators instead of three. */
  public static final String FIVE_COORDINATORS =
      "coordinator-0:7000,coordinator-1:7000,coordinator-2:7000,coordinator-3:7000,coordinator-4:7000";

  /** The setting with which most keys are cold. */
  public static final Map<String, String> COLD_KEYS = Map.of("worker.state-memory", "1B");

  private static final int MIN_KEY_GROUP_COUNT = 16;
  private static final int KEY_GROUPS_PER_WORKER = 4;

  /** The configuration that all nodes share. */
  public record Sections(
      ClusterConfig cluster,
      LeaseConfig lease,
      CheckpointConfig checkpoint,
      RecoveryConfig recovery,
      WorkerConfig worker,
      ShuffleConfig shuffle,
      SourceConfig source) {}

  /** Creates a cluster whose nodes do not know their zones. */
  public ClusterSpec(
      int workerCount,
      int workersPerMachine,
      int splitCount,
      JobShape job,
      Map<String, String> settings) {
    this(workerCount, workersPerMachine, splitCount, job, settings, false);
  }

  /** Returns far fewer than 16,384, because the cost of a run grows with the key group count. */
  int getKeyGroupCount() {
    return Math.max(MIN_KEY_GROUP_COUNT, KEY_GROUPS_PER_WORKER * workerCount);
  }

  /** Returns whether workers have so little memory that they offload every key that they can. */
  public boolean hasColdKeys() {
    return settings.entrySet().containsAll(COLD_KEYS.entrySet());
  }

  /** With more keys, most stay unchanged for longer than an offload takes. */
  int getKeyCount() {
    return getKeyGroupCount() * (hasColdKeys() ? 6 : 2);
  }

  Sections bindSections(Map<String, String> nodeSettings) {
    Map<String, String> values =
        new HashMap<>(
            Map.of(
                "cluster.coordinators",
                "coordinator-0:7000,coordinator-1:7000,coordinator-2:7000",
                "recovery.initial-worker-count",
                Integer.toString(workerCount),
                // Timers should fire while the faults last.
                "source.time-jump-delay",
                "1s",
                // The defaults of these three depend on the machine.
                "worker.keyed-task-count",
                "1",
                "worker.source-task-count",
                "1",
                "worker.restore-parallelism",
                "2"));
    values.putAll(settings);
    values.putAll(nodeSettings);
    return Settings.bind(Sections.class, values);
  }
}
