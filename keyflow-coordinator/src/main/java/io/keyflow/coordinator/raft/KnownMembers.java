package io.keyflow.coordinator.raft;

import static io.keyflow.protocol.CoordinatorConfigurations.createInitial;
import static io.keyflow.protocol.CoordinatorConfigurations.findMember;
import static io.keyflow.protocol.CoordinatorConfigurations.findMemberAt;
import static io.keyflow.protocol.CoordinatorConfigurations.hasChangedMembers;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorMember;
import io.keyflow.protocol.coordinators.StoredMember;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Which member this node is, and the newest configuration that it has applied or heard of (C10).
 *
 * <p>A node with an empty disk is <em>unbound</em>: it is whichever member has its address in its
 * peers' configuration. Before it accepts a Raft request, it binds its directory to that member for
 * good.
 *
 * <p>Until a cluster first adds or removes a member, {@code cluster.coordinators} gives the
 * addresses by index. From then on it only says where an unbound node finds the cluster.
 *
 * <p>Thread ownership: thread-safe. Only one thread calls the methods that write the file.
 */
final class KnownMembers {
  private final RaftMemberConfig config;
  private final MemberFile file;
  private final Supplier<CoordinatorConfiguration> applied;
  private final long diskId;

  /** The content of the file. It has no name while this node is unbound. */
  private volatile StoredMember stored;

  private volatile List<NodeAddress> discoveredSeeds = List.of();
  private CoordinatorConfiguration newest;
  private CoordinatorConfiguration effective;

  /** {@code stored} is the result of {@link #readMember} or {@link #readUnboundMember}. */
  KnownMembers(
      RaftMemberConfig config, StoredMember stored, Supplier<CoordinatorConfiguration> applied) {
    this.config = config;
    this.file = new MemberFile(config.storageDirectory());
    this.applied = applied;
    this.stored = stored;
    this.diskId = stored.getName().isEmpty() ? createDiskId() : stored.getDiskId();
    this.newest = stored.getConfiguration();
    this.effective = applyConfiguredAddresses(newest);
  }

  /** Reads a directory that has a log. One of a release before 0.3.0 is named after its index. */
  static StoredMember readMember(RaftMemberConfig config) throws IOException {
    var file = new MemberFile(config.storageDirectory());
    Optional<StoredMember> stored = file.readMember();
    if (stored.isPresent()) {
      return stored.get();
    }
    StoredMember migrated =
        StoredMember.newBuilder()
            .setName(config.findConfiguredName())
            .setDiskId(createDiskId())
            .build();
    file.writeMember(migrated);
    return migrated;
  }

  /** Reads a directory that has no log. */
  static StoredMember readUnboundMember(RaftMemberConfig config) throws IOException {
    return createUnboundMember(
        new MemberFile(config.storageDirectory())
            .readMember()
            .orElse(StoredMember.getDefaultInstance()));
  }

  /** Returns the successor of this object in a directory whose log has been discarded. */
  KnownMembers unbindDirectory() throws IOException {
    StoredMember unbound = createUnboundMember(stored);
    file.writeMember(unbound);
    return new KnownMembers(config, unbound, applied);
  }

  /** Keeps changed members, so that the node does not found a cluster with its outdated list. */
  private static StoredMember createUnboundMember(StoredMember previous) {
    return hasChangedMembers(previous.getConfiguration())
        ? StoredMember.newBuilder().setConfiguration(previous.getConfiguration()).build()
        : StoredMember.getDefaultInstance();
  }

  boolean isBound() {
    return !stored.getName().isEmpty();
  }

  long getDiskId() {
    return diskId;
  }

  /** Returns empty text if this node is unbound and no member has its address. */
  String getName() {
    return isBound()
        ? stored.getName()
        : findMemberAt(getConfiguration(), config.address())
            .map(CoordinatorMember::getName)
            .orElse("");
  }

  /** Returns the newest configuration, with the addresses that this node uses. */
  synchronized CoordinatorConfiguration getConfiguration() {
    if (applied.get().getVersion() > newest.getVersion()) {
      setNewest(applied.get());
    }
    return effective;
  }

  /** Returns the configuration for peers, which therefore never know one that the file lacks. */
  CoordinatorConfiguration getStoredConfiguration() {
    return isBound() ? stored.getConfiguration() : CoordinatorConfiguration.getDefaultInstance();
  }

  /** Returns where an unbound node looks for the cluster. */
  List<NodeAddress> listSeeds() {
    return Stream.concat(config.seeds().stream(), discoveredSeeds.stream()).toList();
  }

  void setDiscoveredSeeds(List<NodeAddress> addresses) {
    discoveredSeeds = addresses;
  }

  /** Returns the hosts from which coordinators may call. */
  List<String> listHosts() {
    return Stream.concat(listSeeds().stream(), listAddresses().stream())
        .map(NodeAddress::host)
        .distinct()
        .toList();
  }

  List<NodeAddress> listAddresses() {
    return getConfiguration().getMembersList().stream()
        .map(member -> NodeAddress.parse(member.getAddress()))
        .toList();
  }

  /**
   * Takes note of a configuration that a peer of this cluster has stored. An unbound node passes
   * the newest of its peers' present reports, and forgets earlier ones.
   *
   * @throws IOException if this node is a sole member with an old disk. It has then led without its
   *     peers, so its next start discards the log.
   */
  void learnConfiguration(CoordinatorConfiguration reported) throws IOException {
    synchronized (this) {
      CoordinatorConfiguration present = getConfiguration();
      if (isBound() && reported.getVersion() <= present.getVersion()) {
        return;
      }
      if (!isBound() || present.getMembersCount() != 1 || findExclusion().isPresent()) {
        setNewest(reported.getVersion() > 0 ? reported : stored.getConfiguration());
        return;
      }
    }
    writeMember(stored.toBuilder().setDiverged(true).setConfiguration(reported));
    throw new IOException(
        "The log in %s is from a time when this was the only coordinator, but the cluster has changed since. Start this coordinator again: it then copies the log from the others."
            .formatted(config.storageDirectory()));
  }

  /** Binds an unbound node to the member that has its address. */
  void bindDirectory() throws IOException {
    if (!isBound()) {
      writeMember(
          StoredMember.newBuilder()
              .setName(getName())
              .setDiskId(diskId)
              .setConfiguration(getNewest()));
    }
  }

  void storeConfiguration() throws IOException {
    CoordinatorConfiguration configuration = getNewest();
    if (isBound() && configuration.getVersion() > stored.getConfiguration().getVersion()) {
      writeMember(stored.toBuilder().setConfiguration(configuration));
    }
  }

  /** Explains to an operator why this node takes no part in Raft, if it does not. */
  Optional<String> findExclusion() {
    Optional<CoordinatorMember> member = findMember(getConfiguration(), getName());
    if (member.isEmpty()) {
      return Optional.of(
          isBound()
              ? "%s has been removed from the cluster. Stop it. To add this node again, start it with an empty node.data-directory."
                  .formatted(getName())
              : "The node at %s has found no cluster of which it is a member. Run `keyflow coordinators add %1$s`, with present members in its cluster.coordinators. To start a new cluster instead, list 1, 3 or 5 addresses in cluster.coordinators, this one among them."
                  .formatted(config.address()));
    }
    return member
        .map(CoordinatorMember::getAddress)
        .filter(address -> !address.equals(config.address().toString()))
        .map(
            address ->
                "This node has the data of %s at %s, but advertises %s. Correct node.advertised-host and node.port, or start it with an empty node.data-directory and run `keyflow coordinators add %3$s`."
                    .formatted(getName(), address, config.address()));
  }

  private synchronized CoordinatorConfiguration getNewest() {
    return getConfiguration().getVersion() == 0
        ? CoordinatorConfiguration.getDefaultInstance()
        : newest;
  }

  private void setNewest(CoordinatorConfiguration configuration) {
    newest = configuration;
    effective = applyConfiguredAddresses(configuration);
  }

  private CoordinatorConfiguration applyConfiguredAddresses(CoordinatorConfiguration logged) {
    List<NodeAddress> seeds = config.seeds();
    int index = seeds.indexOf(config.address());
    if (logged.getVersion() == 0) {
      return isBound() || (index >= 0 && seeds.size() % 2 == 1) ? createInitial(seeds) : logged;
    }
    if (hasChangedMembers(logged) || seeds.size() != logged.getMembersCount() || index < 0) {
      return logged;
    }
    CoordinatorConfiguration.Builder configured = logged.toBuilder();
    for (int seedIndex = 0; seedIndex < seeds.size(); seedIndex++) {
      CoordinatorMember.Builder member = configured.getMembersBuilder(seedIndex);
      // An address that the log has for another member shows that the list is in another order.
      if (findMemberAt(logged, seeds.get(seedIndex))
          .filter(other -> !other.getName().equals(member.getName()))
          .isPresent()) {
        return logged;
      }
      member.setAddress(seeds.get(seedIndex).toString());
    }
    return configured.build();
  }

  private void writeMember(StoredMember.Builder member) throws IOException {
    file.writeMember(member.build());
    stored = member.build();
  }

  /** 0 stands for an unknown disk. */
  private static long createDiskId() {
    return new SecureRandom().nextLong() | 1;
  }
}
