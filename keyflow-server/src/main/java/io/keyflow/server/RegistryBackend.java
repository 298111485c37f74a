package io.keyflow.server;

import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.assignment.LocationTables;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.query.backend.AttemptLocations;
import io.keyflow.query.backend.QueryBackend;
import io.keyflow.routing.CoordinatorAddresses;
import io.keyflow.routing.LocationTable;
import io.keyflow.runtime.Clock;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a coordinator's query server the location table of its copy of the replicated state. It has
 * no values.
 *
 * <p>Thread ownership: one thread calls {@link #refreshStatus}; any thread may read.
 */
public final class RegistryBackend implements QueryBackend {
  private final Supplier<List<String>> viewNames;
  private final Clock clock;
  private final Duration validity;
  private final Supplier<CoordinatorConfiguration> coordinators;
  private ClusterMetadata tableMetadata = ClusterMetadata.getDefaultInstance();
  private boolean wasCurrent;
  private volatile @Nullable AttemptLocations locations;
  private volatile String clusterId = "";
  private volatile List<String> latestViewNames = List.of();
  private volatile long validUntilNanos;

  /** The table stays current for {@code validity} without a leader, which covers a failover. */
  public RegistryBackend(
      Supplier<List<String>> viewNames,
      Clock clock,
      Duration validity,
      Supplier<CoordinatorConfiguration> coordinators) {
    this.coordinators = coordinators;
    this.viewNames = viewNames;
    this.clock = clock;
    this.validity = validity;
  }

  /**
   * Updates the table, and returns whether clients must be notified.
   *
   * @param caughtUp whether the log had caught up (C6) before {@code metadata} was read
   */
  public boolean refreshStatus(boolean caughtUp, ClusterMetadata metadata) {
    clusterId = metadata.getClusterId();
    Attempt attempt = metadata.getAttempt();
    boolean tableChanged =
        !MetadataQueries.getEpoch(metadata).equals(MetadataQueries.getEpoch(tableMetadata))
            || !metadata.getRegistry().equals(tableMetadata.getRegistry());
    if (tableChanged) {
      tableMetadata = metadata;
      locations =
          attempt.getAssignment().getWorkersCount() == 0
              ? null
              : new AttemptLocations(
                  attempt.getNumber(),
                  LocationTables.createTable(
                      metadata.getClusterId(),
                      MetadataQueries.getEpoch(metadata).value(),
                      attempt.getAssignment(),
                      metadata.getRegistry()));
    }
    if (caughtUp) {
      validUntilNanos = clock.getElapsedNanos() + validity.toNanos();
    }
    boolean previouslyCurrent = wasCurrent;
    wasCurrent = isTableCurrent();
    return tableChanged || wasCurrent != previouslyCurrent;
  }

  @Override
  public @Nullable LocationTable getLocationTable() {
    AttemptLocations current = locations;
    return current == null ? null : current.table();
  }

  @Override
  public @Nullable AttemptLocations getAttemptLocations() {
    return locations;
  }

  @Override
  public CoordinatorAddresses getCoordinators() {
    return CoordinatorConfigurations.createAddresses(clusterId, coordinators.get());
  }

  @Override
  public boolean isTableCurrent() {
    return clock.getElapsedNanos() < validUntilNanos;
  }

  @Override
  public boolean isReady() {
    return isTableCurrent();
  }

  @Override
  public boolean hasRunningJob() {
    return false;
  }

  @Override
  public List<String> getViewNames() {
    List<String> names = viewNames.get();
    if (!names.equals(latestViewNames)) {
      latestViewNames = names;
    }
    return latestViewNames;
  }
}
