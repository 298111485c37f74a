package io.keyflow.coordinator.raft;

import io.keyflow.coordinator.log.CoordinatorGroup;
import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.ratis.protocol.RaftPeerId;

/** The {@link CoordinatorGroup} of a {@link RatisLog}. Thread-safe. */
final class RatisGroup implements CoordinatorGroup, AutoCloseable {
  private final Executor callThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("raft-call-", 0).factory());
  private final Map<String, Integer> peerIndexesByName = new LinkedHashMap<>();
  private final PeerChannels channels;
  private final ViewService viewService;
  private final RaftMemberConfig config;

  private final Consumer<RaftPeerId> transferAction;

  RatisGroup(
      RaftMemberConfig config, ViewService viewService, Consumer<RaftPeerId> transferAction) {
    this.config = config;
    this.channels = new PeerChannels(config);
    this.viewService = viewService;
    this.transferAction = transferAction;
    for (int index = 0; index < config.members().size(); index++) {
      if (index != config.memberIndex()) {
        peerIndexesByName.put(RaftMemberConfig.getPeerId(index).toString(), index);
      }
    }
  }

  @Override
  public String getMemberName() {
    return CoordinatorConfigurations.getMemberName(config.memberIndex());
  }

  @Override
  public CoordinatorConfiguration getConfiguration() {
    return CoordinatorConfigurations.createInitial(
        config.members().stream()
            .map(raft -> new NodeAddress(raft.host(), raft.port() - 3))
            .toList());
  }

  @Override
  public List<String> getPeerNames() {
    return List.copyOf(peerIndexesByName.keySet());
  }

  @Override
  public void setViewSupplier(Supplier<CompletableFuture<byte[]>> supplier) {
    viewService.setViewSupplier(supplier);
  }

  @Override
  public CompletableFuture<byte[]> fetchView(String peerName) {
    int memberIndex = Objects.requireNonNull(peerIndexesByName.get(peerName));
    return CompletableFuture.supplyAsync(
        () -> channels.callPeer(memberIndex, ViewService::fetchView), callThreads);
  }

  /** Connects to the peers, so that a new leader's first poll needs no connection or handshake. */
  void openChannels() {
    for (String peerName : peerIndexesByName.keySet()) {
      var _ = fetchView(peerName);
    }
  }

  @Override
  public void transferLeadership(String peerName) {
    callThreads.execute(() -> transferAction.accept(RaftPeerId.valueOf(peerName)));
  }

  @Override
  public void close() {
    channels.close();
  }
}
