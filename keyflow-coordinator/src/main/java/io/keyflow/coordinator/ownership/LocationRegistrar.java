package io.keyflow.coordinator.ownership;

import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderComponent;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.StepPhase;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.control.WorkerPhase;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.metadata.RegisterWorkers;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;

/**
 * Commits the members' registrations in batches, so that every coordinator serves the same location
 * table.
 */
public final class LocationRegistrar implements LeaderComponent {
  /**
   * Every batch makes every node build its table again, which must not compete with the members
   * that are still replaying. Only a batch that leaves some unregistered waits this long.
   */
  private static final Duration PARTIAL_BATCH_DELAY = Duration.ofMillis(500);

  private final LeaderContext context;
  private final Membership membership;
  private final CommandWriter writer;
  private OptionalLong batchStartNanos = OptionalLong.empty();

  public LocationRegistrar(LeaderContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
    this.writer = new CommandWriter(context);
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.RECORD;
  }

  @Override
  public void advance() {
    BitSet unregistered = MetadataQueries.getUnregisteredWorkers(context.getMetadata());
    List<Integer> caughtUpIndexes =
        unregistered.stream()
            .filter(
                index ->
                    membership.getMembers().get(index).getAttemptReport().getPhase()
                        == WorkerPhase.WORKER_PHASE_CAUGHT_UP)
            .boxed()
            .toList();
    if (caughtUpIndexes.isEmpty()) {
      batchStartNanos = OptionalLong.empty();
      return;
    }
    long startNanos = batchStartNanos.orElse(context.getNowNanos());
    batchStartNanos = OptionalLong.of(startNanos);
    if (caughtUpIndexes.size() == unregistered.cardinality()
        || context.getLoop().hasElapsed(startNanos, PARTIAL_BATCH_DELAY)) {
      writer.proposeCommand(
          MetadataCommand.newBuilder()
              .setRegisterWorkers(
                  RegisterWorkers.newBuilder()
                      .setAttempt(context.getAttemptNumber().value())
                      .addAllWorkerIndexes(caughtUpIndexes)));
    }
  }
}
