package io.keyflow.coordinator.operation;

import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Work that only the leader performs, such as publishing output. One instance serves one term.
 *
 * <p>Thread ownership: every method is called on the coordinator's control thread and must not
 * block.
 */
public interface LeaderService {
  /**
   * Starts whatever work is due. Called after every change of {@code metadata} and at least every
   * 100 ms, once the cluster has an ID. A checkpoint with output stays in {@code metadata} until it
   * is marked as published.
   */
  void advance(ClusterMetadata metadata);

  /** Returns the conditions that status should report for this service. */
  List<WaitReason> getWaitReasons();

  /** Called once, when the term ends. */
  void close();

  /** Creates the service at the start of a term. */
  @FunctionalInterface
  interface Factory {
    /**
     * {@code controlExecutor} runs tasks on the control thread, and drops them after the term has
     * ended.
     */
    LeaderService createService(CoordinatorOperations operations, Executor controlExecutor);
  }
}
