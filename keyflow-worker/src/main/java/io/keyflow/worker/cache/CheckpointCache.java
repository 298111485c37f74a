package io.keyflow.worker.cache;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.ObjectUpload;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.CacheContents;
import io.keyflow.protocol.control.CachedKeyGroups;
import io.keyflow.protocol.control.ClusterState;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Keeps a copy of each block that this worker uploads, for as long as the latest snapshot or a
 * later checkpoint needs it. The cache decides nothing: a restore asks it only for objects that the
 * checkpoint's manifest names, and no two objects have the same name (K12).
 *
 * <p>After each snapshot, a sweep reads that snapshot's manifest and deletes the other copies. A
 * worker without key groups keeps what it has, since it usually gets the same ones back.
 *
 * <p>Thread ownership: the control thread.
 */
public final class CheckpointCache {
  private static final int LIMIT_BYTES_PER_STATE_BYTE = 2;

  /** A small state can change several times over between two snapshots. */
  private static final long MIN_LIMIT_BYTES = 64 << 20;

  private static final int STATE_BYTES_PER_QUEUED_BYTE = 8;
  private static final long MIN_QUEUED_BYTES = 8 << 20;
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  /** The entries that were started before a snapshot completed still need the previous one. */
  private static final Duration SWEEP_DELAY = Duration.ofSeconds(3);

  private final NodeEnvironment environment;
  private final Scheduler scheduler;
  private final CheckpointStore store;
  private final LongSupplier stateBytes;
  private final WriteQueue queue;
  private final CacheDirectory directory;
  private Optional<CachedKeyGroups> contents = Optional.empty();
  private long sweptSnapshotId;
  private long lastCopiedCheckpointId = Long.MAX_VALUE;
  private BitSet sweptKeyGroups = new BitSet();
  private boolean isSweeping;

  public CheckpointCache(
      NodeEnvironment environment,
      Scheduler scheduler,
      CheckpointStore store,
      LongSupplier stateBytes) {
    this.environment = environment;
    this.scheduler = scheduler;
    this.store = store;
    this.stateBytes = stateBytes;
    queue =
        new WriteQueue(
            environment.getDisk().getBackgroundExecutor(),
            "Cannot cache checkpoints in node.data-directory, so a restart may read the store");
    directory = new CacheDirectory(environment.getDisk());
    Gauge.builder("keyflow.worker.checkpoint.cached", directory::getUsedBytes)
        .baseUnit("bytes")
        .description("Size of the checkpoint blocks on the worker's disk")
        .register(environment.getMeterRegistry());
  }

  /** Reads what an earlier process has left, if anything, and passes it to {@code receiver}. */
  public void loadContents(Consumer<CacheContents> receiver) {
    queue.submitTask(
        () ->
            directory
                .readContents()
                .ifPresent(
                    stored ->
                        scheduler.execute(
                            () -> {
                              contents = Optional.of(stored.getOwned());
                              receiver.accept(stored);
                            })));
  }

  /** Returns the key groups that this disk's worker owned at the latest sweep. */
  public Optional<CachedKeyGroups> getContents() {
    return contents;
  }

  /** Returns the destination for a copy of this worker's blocks in an object of a checkpoint. */
  public ObjectUpload createCopy(String objectName, long checkpointId) {
    lastCopiedCheckpointId = checkpointId;
    return new CopyUpload(
        directory,
        queue,
        objectName,
        computeLimitBytes(),
        Math.clamp(
            stateBytes.getAsLong() / STATE_BYTES_PER_QUEUED_BYTE,
            MIN_QUEUED_BYTES,
            MAX_QUEUED_BYTES));
  }

  /** Schedules a sweep after a new snapshot. The worker must be serving {@code ownedKeyGroups}. */
  public void applyClusterState(ClusterState state, BitSet ownedKeyGroups) {
    if (isSweeping || ownedKeyGroups.isEmpty() || state.getSnapshotManifestName().isEmpty()) {
      return;
    }
    long snapshotId = state.getSnapshotCheckpointId();
    if (snapshotId != sweptSnapshotId
        && (lastCopiedCheckpointId > sweptSnapshotId || !ownedKeyGroups.equals(sweptKeyGroups))) {
      isSweeping = true;
      sweptSnapshotId = snapshotId;
      sweptKeyGroups = (BitSet) ownedKeyGroups.clone();
      scheduler.schedule(SWEEP_DELAY, () -> startSweep(state.getSnapshotManifestName()));
    }
  }

  private void startSweep(String manifestName) {
    long snapshotId = sweptSnapshotId;
    BitSet keyGroups = sweptKeyGroups;
    environment.callBlocking(
        () -> CheckpointReader.openKeyGroups(store, manifestName, snapshotId, keyGroups),
        scheduler,
        reader ->
            deleteUnneededCopies(ObjectNames.parseClusterId(manifestName), reader.getManifest()),
        _ -> {
          // The next snapshot repeats the sweep, and the size limit holds meanwhile.
          sweptKeyGroups = new BitSet();
          isSweeping = false;
        });
  }

  private void deleteUnneededCopies(String clusterId, Manifest snapshot) {
    CachedKeyGroups newContents =
        CachedKeyGroups.newBuilder()
            .setClusterId(clusterId)
            .setCheckpointId(snapshot.getCheckpointId())
            .setKeyGroups(KeyGroupSets.encode(sweptKeyGroups))
            .build();
    contents = Optional.of(newContents);
    BitSet keyGroups = sweptKeyGroups;
    long limitBytes = computeLimitBytes();
    CacheContents stored =
        CacheContents.newBuilder()
            .setOwned(newContents)
            .setSnapshot(snapshot)
            .setStateBytes(stateBytes.getAsLong())
            .build();
    queue.submitTask(
        () -> {
          try {
            directory.retainCopies(
                computeNeededFractions(snapshot, keyGroups),
                name ->
                    ObjectNames.parseCheckpointId(clusterId, name).orElse(0)
                        > snapshot.getCheckpointId(),
                limitBytes);
            directory.writeContents(stored);
          } finally {
            scheduler.execute(() -> isSweeping = false);
          }
        });
  }

  /** Returns, for each object that has any, the share of {@code keyGroups} with a needed block. */
  private static Map<String, Double> computeNeededFractions(Manifest snapshot, BitSet keyGroups) {
    Map<String, Double> fractions = new HashMap<>();
    for (CheckpointObject object : snapshot.getObjectsList()) {
      var needed = new BitSet();
      object.getStagesList().forEach(stage -> needed.or(KeyGroupSets.decode(stage.getKeyGroups())));
      needed.and(keyGroups);
      if (!needed.isEmpty()) {
        fractions.put(object.getName(), (double) needed.cardinality() / keyGroups.cardinality());
      }
    }
    return fractions;
  }

  private long computeLimitBytes() {
    return Math.max(MIN_LIMIT_BYTES, LIMIT_BYTES_PER_STATE_BYTE * stateBytes.getAsLong());
  }
}
