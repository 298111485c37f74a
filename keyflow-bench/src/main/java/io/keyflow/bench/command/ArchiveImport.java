package io.keyflow.bench.command;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.bench.StepLog;
import io.keyflow.bench.workload.ArchiveSource;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.Installation;
import io.keyflow.cli.Polling;
import io.keyflow.cli.savepoint.SavepointImport;
import io.keyflow.connectors.Connectors;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.routing.KeyGroups;
import io.keyflow.server.LoadedJob;
import io.keyflow.server.config.KeyflowConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes one process's share of the key groups of an archive's savepoint. The processes meet in the
 * store: each leaves the list of what it has written, and the first commits all lists.
 *
 * @param nowMillis the time at which the oldest parcel expires, equal in all processes
 */
record ArchiveImport(Workload workload, String uri, Shard share, long nowMillis) {
  private static final String TIME_TO_LIVE_KEY = "job.parameters.ttl-seconds";
  private static final long BYTES_PER_PARCEL = 2000;
  private static final Duration PART_TIMEOUT = Duration.ofHours(1);

  /** Returns what the cluster's nodes need to start from the savepoint. */
  Map<String, String> getClusterSettings() {
    return Map.of(
        "checkpoint.initial-savepoint",
        uri,
        TIME_TO_LIVE_KEY,
        Long.toString(workload.computeTimeToLiveSeconds()));
  }

  /** {@code nodeSettings} select the job and the access to S3. */
  void writeSavepoint(Map<String, String> nodeSettings) {
    StepLog.printStep("Importing %,d parcels to %s", workload.parcelCount() / share.count(), uri);
    Map<String, String> settings = new HashMap<>(nodeSettings);
    settings.put("checkpoint.uri", uri);
    KeyflowConfig config = KeyflowConfig.load(Map.of(), settings);
    try (LoadedJob job = LoadedJob.load(config.job(), Installation.getExamplesJar());
        CheckpointStore target = Connectors.createCheckpointStore(uri, config.s3())) {
      if (!target.listAllObjects(Savepoints.MANIFEST_NAME).isEmpty()) {
        throw new CommandException("%s already has a savepoint. Use a new URI.".formatted(uri));
      }
      writeShare(job.graph(), target);
    } catch (IOException | UncheckedIOException e) {
      throw new CommandException("Cannot import to %s: %s".formatted(uri, e), e);
    }
  }

  private void writeShare(JobGraph job, CheckpointStore target) throws IOException {
    String importId = "archive-%d-%d".formatted(workload.seed(), nowMillis);
    var savepoint =
        new SavepointImport(
            job,
            target,
            new SavepointImport.Options(
                importId,
                workload.countActiveParcels() * BYTES_PER_PARCEL,
                // Each thread waits for the store after each key group.
                2 * Runtime.getRuntime().availableProcessors()));
    var keyGroups =
        new KeyGroupRange(
            share.index() * KeyGroups.COUNT / share.count(),
            (share.index() + 1) * KeyGroups.COUNT / share.count());
    Manifest part =
        savepoint.writePart(keyGroups, new ArchiveSource(workload, job, keyGroups, nowMillis));
    String partPrefix = "parts/" + importId + "-";
    target.writeObject(partPrefix + share.index(), part.toByteArray());
    if (share.index() == 0) {
      commitParts(savepoint, target, partPrefix);
    }
  }

  private void commitParts(SavepointImport savepoint, CheckpointStore target, String partPrefix)
      throws IOException {
    if (!Polling.waitUntil(
        PART_TIMEOUT,
        Duration.ofSeconds(1),
        () -> countParts(target, partPrefix) == share.count())) {
      throw new CommandException(
          "Only %d of %d processes have written their part. All need the same --seed, --count and --start-at."
              .formatted(countParts(target, partPrefix), share.count()));
    }
    List<Manifest> parts = new ArrayList<>();
    for (int index = 0; index < share.count(); index++) {
      parts.add(Manifest.parseFrom(target.readObject(partPrefix + index)));
    }
    savepoint.commit(parts, List.of());
    for (int index = 0; index < share.count(); index++) {
      target.deleteObject(partPrefix + index);
    }
  }

  private static int countParts(CheckpointStore target, String partPrefix) {
    try {
      return target.listAllObjects(partPrefix).size();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
