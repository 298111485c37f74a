package io.keyflow.coordinator.store;

import static io.keyflow.protocol.CoordinatorConfigurations.findMemberAt;
import static io.keyflow.protocol.CoordinatorConfigurations.listAddresses;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.OwnerRecords;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.ownership.StoreOwner;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the peers of a coordinator with an empty disk in the store's owner record, because every
 * address in its {@code cluster.coordinators} may have been removed. A record that lacks this
 * coordinator's address is ignored: the store can be a copy of another cluster's.
 *
 * <p>Thread ownership: {@code scheduler}.
 *
 * @param isNeeded false for good once the coordinator has found its peers
 */
public record RecordedMembers(
    NodeEnvironment environment,
    Scheduler scheduler,
    CheckpointStore store,
    NodeAddress address,
    BooleanSupplier isNeeded,
    Consumer<List<NodeAddress>> listener) {
  private static final Logger LOG = LoggerFactory.getLogger(RecordedMembers.class);
  private static final Duration LOOKUP_INTERVAL = Duration.ofSeconds(3);

  public void scheduleLookup() {
    scheduler.schedule(LOOKUP_INTERVAL, this::startLookup);
  }

  private void startLookup() {
    if (isNeeded.getAsBoolean()) {
      environment.callBlocking(
          this::readAddresses,
          scheduler,
          addresses -> {
            listener.accept(addresses);
            scheduleLookup();
          },
          failure -> {
            LOG.debug("Cannot look for the coordinators in checkpoint.uri", failure);
            scheduleLookup();
          });
    }
  }

  private List<NodeAddress> readAddresses() throws IOException {
    var records = new OwnerRecords(store);
    List<NodeAddress> addresses = new ArrayList<>();
    for (List<String> names : records.listRecords().values()) {
      for (String name : names) {
        records
            .readRecord(name)
            .map(StoreOwner::getCoordinators)
            .filter(configuration -> findMemberAt(configuration, address).isPresent())
            .ifPresent(
                configuration ->
                    listAddresses(configuration).stream()
                        .map(NodeAddress::parse)
                        .forEach(addresses::add));
      }
    }
    return addresses;
  }
}
