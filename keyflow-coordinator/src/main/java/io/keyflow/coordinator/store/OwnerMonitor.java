package io.keyflow.coordinator.store;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.protocol.ownership.StoreOwner;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does for a coordinator that grants leases what {@link StoreOwnership} does for a leader, because
 * workers answer without one (C8): it answers the challenge of a {@link TakeoverCheck}, and reports
 * a successor. It writes nothing, and deletes only challenges.
 *
 * <p>Thread ownership: {@code scheduler}, except for the methods that block.
 */
public final class OwnerMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(OwnerMonitor.class);

  private final NodeEnvironment environment;
  private final Scheduler scheduler;
  private final StoreOwners owners;
  private final ClusterLocation configured;
  private final Supplier<ClusterMetadata> metadataSupplier;
  private final BooleanSupplier isNeeded;
  private final Consumer<Boolean> replacementListener;
  private boolean isReplaced;

  /**
   * @param isNeeded whether this coordinator grants leases and does not lead
   * @param replacementListener receives whether another cluster has the store, after each change
   */
  public OwnerMonitor(
      NodeEnvironment environment,
      Scheduler scheduler,
      CheckpointStore store,
      ClusterLocation configured,
      Supplier<ClusterMetadata> metadataSupplier,
      BooleanSupplier isNeeded,
      Consumer<Boolean> replacementListener) {
    this.environment = environment;
    this.scheduler = scheduler;
    this.owners = new StoreOwners(store);
    this.configured = configured;
    this.metadataSupplier = metadataSupplier;
    this.isNeeded = isNeeded;
    this.replacementListener = replacementListener;
  }

  public void scheduleCheck() {
    scheduler.schedule(StoreOwnership.RENEWAL_INTERVAL, this::startCheck);
  }

  private void startCheck() {
    ClusterMetadata metadata = metadataSupplier.get();
    if (metadata.getCheckpointsCount() == 0 || !(isNeeded.getAsBoolean() || isReplaced)) {
      scheduleCheck();
      return;
    }
    environment.callBlocking(
        () -> checkStore(metadata),
        scheduler,
        hasSuccessor -> {
          if (hasSuccessor != isReplaced) {
            isReplaced = hasSuccessor;
            replacementListener.accept(hasSuccessor);
          }
          scheduleCheck();
        },
        failure -> {
          LOG.debug("Cannot check the owner of checkpoint.uri", failure);
          scheduleCheck();
        });
  }

  /** Returns whether the store shows that a successor has replaced this cluster. Blocks. */
  private boolean checkStore(ClusterMetadata metadata) throws IOException {
    ClusterLocation observed = StoreClaim.observeLocation(configured, metadata);
    if (metadata.hasLocation() && !StoreOwners.isSameLocation(metadata.getLocation(), observed)) {
      return false; // A copy of a log owns nothing, and must not refuse its own takeover.
    }
    ClusterLocation location = observed.toBuilder().setId(metadata.getLocation().getId()).build();
    boolean hasOwnRecord = false;
    boolean hasOtherRecord = false;
    for (Map.Entry<String, List<String>> records : owners.listRecords().entrySet()) {
      if (!records.getKey().equals(metadata.getClusterId())) {
        if (owners.hasLaterCheckpoint(records.getKey(), metadata)) {
          return true;
        }
        hasOtherRecord = true;
        continue;
      }
      for (String name : records.getValue()) {
        if (StoreOwners.isNamedAfter(name, location)) {
          hasOwnRecord = true;
          continue;
        }
        Optional<StoreOwner> record = owners.readRecord(name);
        if (record.isPresent()
            && StoreOwners.isSameLocation(record.get().getLocation(), location)) {
          hasOwnRecord = true;
        } else if (record.isPresent() && StoreClaim.hasLaterAttempt(record.get(), metadata)) {
          return true;
        } else {
          hasOtherRecord = true;
        }
      }
    }
    if (hasOwnRecord && !hasOtherRecord) {
      owners.deleteObjects(owners.listChallenges());
    }
    return hasOtherRecord && !hasOwnRecord;
  }
}
