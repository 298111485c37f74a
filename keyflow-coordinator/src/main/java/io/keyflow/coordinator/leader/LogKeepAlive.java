package io.keyflow.coordinator.leader;

import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.metadata.MetadataCommand;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Appends a command periodically, which is empty or carries the history. Ratis repairs a follower
 * with an old disk only while the leader writes, and only a write reveals that the leader's disk
 * has stalled.
 */
public final class LogKeepAlive implements LeaderComponent {
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);

  /** Fills the commands with data that does not justify a write of its own. */
  @FunctionalInterface
  public interface Payload {
    /** Sets the command's body if there is data, and returns what to run once it has committed. */
    Runnable fillCommand(MetadataCommand.Builder command);
  }

  private final LeaderContext context;
  private final Payload payload;
  private final CommandWriter writer;
  private long nextWriteNanos;

  public LogKeepAlive(LeaderContext context, Payload payload) {
    this.payload = payload;
    this.context = context;
    this.writer = new CommandWriter(context);
  }

  @Override
  public StepPhase getStepPhase() {
    return StepPhase.MAINTAIN;
  }

  @Override
  public void advance() {
    if (writer.isIdle() && context.getLoop().hasReached(nextWriteNanos)) {
      nextWriteNanos = context.getNowNanos() + WRITE_INTERVAL.toNanos();
      MetadataCommand.Builder command = MetadataCommand.newBuilder();
      writer.proposeCommand(command, payload.fillCommand(command));
    }
  }

  @Override
  public void collectWaitReasons(List<WaitReason> reasons) {
    Stream.concat(context.describeSlowDisks().stream(), context.describeOversizedCommand().stream())
        .forEach(
            message -> reasons.add(new WaitReason(WaitReason.Code.UNHEALTHY_COORDINATOR, message)));
  }
}
