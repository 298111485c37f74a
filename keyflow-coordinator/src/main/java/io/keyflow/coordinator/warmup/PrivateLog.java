package io.keyflow.coordinator.warmup;

import io.keyflow.coordinator.log.CoordinatorGroup;
import io.keyflow.coordinator.log.ReplicatedLog;
import io.keyflow.coordinator.metadata.MetadataStateMachine;
import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * A log that only applies commands to {@code stateMachine}, with one follower that shares the
 * leader's view. Confined to {@code thread}.
 */
final class PrivateLog implements ReplicatedLog, CoordinatorGroup {
  private final MetadataStateMachine stateMachine;
  private final long term;
  private final Executor thread;
  private Supplier<CompletableFuture<byte[]>> viewSupplier = CompletableFuture::new;

  PrivateLog(MetadataStateMachine stateMachine, long term, Executor thread) {
    this.stateMachine = stateMachine;
    this.term = term;
    this.thread = thread;
  }

  @Override
  @SuppressWarnings("NullAway") // A Void future can only complete with null.
  public CompletableFuture<Void> appendCommand(byte[] command) {
    return CompletableFuture.runAsync(() -> stateMachine.applyCommand(term, command), thread);
  }

  @Override
  public boolean isCaughtUp() {
    return true;
  }

  @Override
  public String getMemberName() {
    return CoordinatorConfigurations.getMemberName(0);
  }

  @Override
  public CoordinatorConfiguration getConfiguration() {
    return CoordinatorConfigurations.createInitial(
        List.of(new NodeAddress("leader", 7000), new NodeAddress("follower", 7000)));
  }

  @Override
  public List<String> getPeerNames() {
    return List.of(CoordinatorConfigurations.getMemberName(1));
  }

  @Override
  public void setViewSupplier(Supplier<CompletableFuture<byte[]>> supplier) {
    viewSupplier = supplier;
  }

  @Override
  public CompletableFuture<byte[]> fetchView(String peerName) {
    return viewSupplier.get();
  }

  @Override
  public void transferLeadership(String peerName) {}
}
