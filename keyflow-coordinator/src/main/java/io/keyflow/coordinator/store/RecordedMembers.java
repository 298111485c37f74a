package io.keyflow.coordinator.store;

import static io.keyflow.protocol.CoordinatorConfigurations.findMemberAt;
import static io.keyflow.protocol.CoordinatorConfigurations.hasChangedMembers;
import static io.keyflow.protocol.CoordinatorConfigurations.listAddresses;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.coordinator.log.ClusterRecord;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.protocol.ownership.StoreOwner;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the peers of a starting coordinator in the store's owner record, because its disk and its
 * {@code cluster.coordinators} can both be outdated. A record that has never had this coordinator's
 * address is ignored: the store can be a copy of another cluster's.
 *
 * <p>After a lost log, empty coordinators must found a cluster despite that record. So they wait
 * only while the owner answers a challenge. A store that fails or is silent delays nobody for long.
 *
 * <p>Thread ownership: {@code scheduler}, except for the methods of {@link ClusterRecord}.
 */
public final class RecordedMembers implements ClusterRecord {
  private static final Logger LOG = LoggerFactory.getLogger(RecordedMembers.class);
  private static final Duration LOOKUP_INTERVAL = Duration.ofSeconds(3);
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(5);

  /**
   * This coordinator's member of the log.
   *
   * @param isDiskEmpty false for good once it has found its peers
   * @param seedListener receives further addresses at which to look for them
   */
  public record Member(
      BooleanSupplier isDiskEmpty,
      BooleanSupplier isCaughtUp,
      Consumer<List<NodeAddress>> seedListener) {}

  private record RecordedCluster(String clusterId, StoreOwner owner) {
    CoordinatorConfiguration getConfiguration() {
      return owner.getCoordinators();
    }
  }

  private final NodeEnvironment environment;
  private final Scheduler scheduler;
  private final StoreOwners owners;
  private final ClusterLocation configured;
  private final NodeAddress address;
  private final Supplier<ClusterMetadata> metadata;
  private volatile Optional<RecordedCluster> recorded = Optional.empty();
  private volatile boolean isFirstLookupPending = true;
  private volatile boolean mayOwnerRun = true;

  public RecordedMembers(
      NodeEnvironment environment,
      Scheduler scheduler,
      CheckpointStore store,
      ClusterLocation configured,
      NodeAddress address,
      Supplier<ClusterMetadata> metadata) {
    this.environment = environment;
    this.scheduler = scheduler;
    this.owners = new StoreOwners(store);
    this.configured = configured;
    this.address = address;
    this.metadata = metadata;
  }

  /** Reads the store until {@code member} has caught up. */
  public void startLookups(Member member) {
    scheduler.execute(() -> startLookup(member));
    scheduler.schedule(STORE_TIMEOUT, () -> isFirstLookupPending = false);
  }

  @Override
  public Optional<String> findWaitReason(
      String clusterId, boolean isDiskEmpty, CoordinatorConfiguration configuration) {
    boolean isFounder = isDiskEmpty && configuration.getVersion() == 0;
    if (!isFounder && configuration.getMembersCount() != 1) {
      return Optional.empty();
    }
    if (isFirstLookupPending) {
      return Optional.of("A starting coordinator looks for its cluster in checkpoint.uri.");
    }
    return recorded
        .filter(
            cluster ->
                isFounder
                    ? needsChallenge(cluster) && mayOwnerRun
                    : cluster.clusterId().equals(clusterId)
                        && cluster.getConfiguration().getId() > configuration.getId()
                        && !listAddresses(cluster.getConfiguration())
                            .equals(List.of(address.toString())))
        .map(
            cluster ->
                ("checkpoint.uri shows that cluster %s has the coordinators %s, so this one waits for them."
                        + " If they are lost for good, stop them and see docs/operations.md for a lost log.")
                    .formatted(cluster.clusterId(), listAddresses(cluster.getConfiguration())));
  }

  private void startLookup(Member member) {
    if (member.isCaughtUp().getAsBoolean()) {
      return;
    }
    callStore(
        member,
        this::readCluster,
        cluster -> {
          recorded = cluster;
          isFirstLookupPending = false;
          boolean isDiskEmpty = member.isDiskEmpty().getAsBoolean();
          cluster
              .filter(this::isMember)
              .filter(own -> isDiskEmpty || own.clusterId().equals(metadata.get().getClusterId()))
              .ifPresent(own -> reportSeeds(member, own));
          if (isDiskEmpty && mayOwnerRun && cluster.filter(this::needsChallenge).isPresent()) {
            challengeOwner(member, cluster.get());
          } else {
            scheduleLookup(member);
          }
        });
  }

  private void challengeOwner(Member member, RecordedCluster cluster) {
    callStore(
        member,
        owners::writeChallenge,
        challenge ->
            scheduler.schedule(
                TakeoverCheck.OBSERVATION_PERIOD,
                () ->
                    callStore(
                        member,
                        () -> owners.withdrawChallenge(challenge),
                        isAnswered -> {
                          mayOwnerRun = isAnswered;
                          if (isAnswered) {
                            reportSeeds(member, cluster);
                          }
                          startLookup(member);
                        })));
  }

  /** A failure after the record was read changes nothing: that cluster may still run. */
  private <T> void callStore(Member member, Callable<T> call, Consumer<T> onResult) {
    environment.callBlocking(
        call,
        scheduler,
        onResult,
        failure -> {
          LOG.debug("Cannot look for the coordinators in checkpoint.uri", failure);
          isFirstLookupPending = false;
          scheduleLookup(member);
        });
  }

  private void scheduleLookup(Member member) {
    scheduler.schedule(LOOKUP_INTERVAL, () -> startLookup(member));
  }

  private static void reportSeeds(Member member, RecordedCluster cluster) {
    member
        .seedListener()
        .accept(
            listAddresses(cluster.getConfiguration()).stream().map(NodeAddress::parse).toList());
  }

  private boolean isMember(RecordedCluster cluster) {
    return findMemberAt(cluster.getConfiguration(), address).isPresent();
  }

  /** Returns whether {@code cluster.coordinators} could found a cluster beside that one. */
  private boolean needsChallenge(RecordedCluster cluster) {
    return hasChangedMembers(cluster.getConfiguration())
        && cluster.owner().getLocation().getStore().equals(configured.getStore())
        && !configured.getCoordinatorsList().containsAll(listAddresses(cluster.getConfiguration()));
  }

  private Optional<RecordedCluster> readCluster() throws IOException {
    List<RecordedCluster> clusters = new ArrayList<>();
    for (Map.Entry<String, List<String>> records : owners.listRecords().entrySet()) {
      for (String name : records.getValue()) {
        try {
          owners
              .readRecord(name)
              .ifPresent(owner -> clusters.add(new RecordedCluster(records.getKey(), owner)));
        } catch (NoSuchFileException _) {
          return readCluster(); // A later record has replaced it since the listing.
        }
      }
    }
    return clusters.stream()
        .filter(
            cluster ->
                isMember(cluster)
                    || cluster
                        .getConfiguration()
                        .getFormerAddressesList()
                        .contains(address.toString()))
        .max(Comparator.comparingLong(cluster -> cluster.getConfiguration().getVersion()));
  }
}
