package io.keyflow.coordinator.raft;

import static io.keyflow.protocol.CoordinatorConfigurations.findMember;
import static io.keyflow.protocol.CoordinatorConfigurations.listMemberNames;
import static io.keyflow.protocol.CoordinatorConfigurations.listRaftVoterSets;

import io.keyflow.coordinator.log.CoordinatorGroup;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorMember;
import io.keyflow.protocol.coordinators.CoordinatorReport;
import io.keyflow.protocol.coordinators.ReportRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.MoreExecutors;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;

/** The {@link CoordinatorGroup} of a {@link RatisLog}. Thread-safe. */
final class RatisGroup implements CoordinatorGroup, AutoCloseable {
  private static final Duration NODE_START_TIMEOUT = Duration.ofSeconds(10);

  private final Executor callThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("raft-call-", 0).factory());
  private final Executor voterChanges = MoreExecutors.newSequentialExecutor(callThreads);
  private final RaftMember member;
  private final KnownMembers members;
  private final PeerChannels channels;
  private final Consumer<RaftPeerId> transferAction;

  RatisGroup(RaftMemberConfig config, RaftMember member, Consumer<RaftPeerId> transferAction) {
    this.member = member;
    this.members = member.getMembers();
    this.channels = new PeerChannels(config);
    this.transferAction = transferAction;
  }

  @Override
  public String getMemberName() {
    return members.isBound() ? members.getName() : "";
  }

  @Override
  public CoordinatorConfiguration getConfiguration() {
    CoordinatorConfiguration configuration = members.getConfiguration();
    for (int index = 0; index < configuration.getMembersCount(); index++) {
      CoordinatorMember known = configuration.getMembers(index);
      long diskId = findDiskId(known).orElse(known.getDiskId());
      if (diskId != known.getDiskId()) {
        configuration =
            configuration.toBuilder()
                .setMembers(index, known.toBuilder().setDiskId(diskId))
                .build();
      }
    }
    return configuration;
  }

  @Override
  public List<String> getPeerNames() {
    String name = members.getName();
    return listMemberNames(members.getConfiguration()).stream()
        .filter(other -> !other.equals(name))
        .toList();
  }

  @Override
  public void setViewSupplier(Supplier<CompletableFuture<byte[]>> supplier) {
    member.getViewService().setViewSupplier(supplier);
  }

  @Override
  public CompletableFuture<byte[]> fetchView(String name) {
    if (name.equals(getMemberName())) {
      return member.getViewService().createView();
    }
    return CompletableFuture.supplyAsync(
        () -> {
          NodeAddress address = NodeAddress.parse(getMember(name).getAddress());
          if (member.getPeers().isForeign(address)) {
            throw new IllegalStateException(
                "The node at %s belongs to another cluster".formatted(address));
          }
          return channels.callPeer(address, ViewService::fetchView);
        },
        callThreads);
  }

  @Override
  public CompletableFuture<CoordinatorReport> fetchReport(NodeAddress address) {
    return CompletableFuture.supplyAsync(() -> waitForReport(address), callThreads);
  }

  /** Connects to the peers, so that a new leader's first poll needs no connection or handshake. */
  void openChannels() {
    channels.retainChannels(members.listAddresses());
    for (String peerName : getPeerNames()) {
      var _ = fetchView(peerName);
    }
  }

  @Override
  public void transferLeadership(String peerName) {
    callThreads.execute(
        () -> {
          cancelStaging();
          transferAction.accept(RaftPeerId.valueOf(peerName));
        });
  }

  @Override
  public CompletableFuture<?> setVoters(List<String> names) {
    return CompletableFuture.completedFuture(names)
        .thenComposeAsync(this::requestVoters, voterChanges)
        .thenAccept(
            reply -> {
              if (!reply.isSuccess()) {
                throw new CompletionException(reply.getException());
              }
            });
  }

  @Override
  public void close() {
    channels.close();
  }

  /** Blocks. An operator may have started the node a moment ago. */
  private CoordinatorReport waitForReport(NodeAddress address) {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return channels.callPeer(
            address,
            channel -> ReportService.fetchReport(channel, ReportRequest.getDefaultInstance()));
      } catch (StatusRuntimeException e) {
        if (System.nanoTime() - startNanos >= NODE_START_TIMEOUT.toNanos()) {
          throw new CompletionException(Throwables.getRootCause(e));
        }
      }
      LockSupport.parkNanos(DiskLatency.SAMPLE_INTERVAL.toNanos());
    }
  }

  /** Takes the lock of Ratis, which refuses the request while another change is in progress. */
  private CompletableFuture<RaftClientReply> requestVoters(List<String> names) {
    RaftServer.Division division = member.getDivision();
    // The request can be from an earlier term.
    if (!division.getInfo().isLeaderReady()
        || !listRaftVoterSets(members.getConfiguration()).contains(names)) {
      return CompletableFuture.failedFuture(
          new IOException("The leader or the configuration has changed"));
    }
    cancelStaging();
    try {
      return division
          .getRaftServer()
          .setConfigurationAsync(
              new SetConfigurationRequest(
                  ClientId.randomId(),
                  division.getId(),
                  RaftMemberConfig.GROUP_ID,
                  /* callId= */ 1,
                  names.stream().map(this::getMember).map(RatisServer::createPeer).toList()));
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /**
   * Fails a request whose new member is still catching up. Ratis refuses transfers and other
   * changes meanwhile, and checks its own timeout only while the leader writes nothing.
   */
  private void cancelStaging() {
    RaftServer.Division division = member.getDivision();
    synchronized (division) {
      var leaderState =
          (AtomicReference<?>)
              RatisInternals.getField(RatisInternals.getField(division, "role"), "leaderState");
      Optional.ofNullable(leaderState.get())
          .flatMap(leader -> RatisInternals.findValue(leader, "stagingState"))
          .ifPresent(staging -> RatisInternals.callMethod(staging, "fail", (Object) null));
    }
  }

  private Optional<Long> findDiskId(CoordinatorMember known) {
    return known.getName().equals(getMemberName())
        ? Optional.of(members.getDiskId())
        : member
            .getPeers()
            .findReport(known)
            .filter(CoordinatorReport::getCaughtUp)
            .map(CoordinatorReport::getDiskId);
  }

  private CoordinatorMember getMember(String name) {
    return findMember(members.getConfiguration(), name)
        .orElseThrow(() -> new IllegalStateException(name + " is no member"));
  }
}
