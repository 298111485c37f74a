package io.keyflow.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.leader.CommandWriter;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.leader.LogKeepAlive;
import io.keyflow.coordinator.log.ReplicatedLog;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.AddSplits;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.testsupport.runtime.SimulatedNetwork;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LogEntrySizeTest {
  private static final int LARGE_SPLIT_COUNT = 24_000;

  /** More splits than {@code SplitBudget} admits. */
  private static final int EXCESSIVE_SPLIT_COUNT = 50_000;

  private final LeaderFixture leader = new LeaderFixture(2, Map.of());

  @Test
  void addsOnlyTheSplitsThatFitInOneEntryAndNamesTheRest() {
    IntStream.range(0, EXCESSIVE_SPLIT_COUNT).forEach(_ -> leader.source.addSplit());

    leader.waitUntil(() -> leader.getMetadata().getInput().getSplitsCount() > 2);

    int omittedCount = EXCESSIVE_SPLIT_COUNT + 2 - leader.getMetadata().getInput().getSplitsCount();
    assertThat(omittedCount).isBetween(1, 15_000);
    assertThat(leader.getStatus().waitReasons())
        .anyMatch(
            reason -> reason.message().startsWith(omittedCount + " new splits of source input"));
  }

  @Test
  void addsAllSplitsWhoseActualPositionsFitInOneEntry() {
    IntStream.range(2, LARGE_SPLIT_COUNT).forEach(_ -> leader.source.addSplit());

    leader.waitUntil(() -> leader.getMetadata().getInput().getSplitsCount() > 2);

    assertThat(leader.getMetadata().getInput().getSplitsCount())
        .as("admitted splits")
        .isEqualTo(LARGE_SPLIT_COUNT);
  }

  /** Release 0.2.0 added splits without a limit. */
  @Test
  void checkpointsAllStoredSplitsAlthoughTheyExceedTheLimit() {
    AddSplits.Builder added = AddSplits.newBuilder();
    for (int index = 2; index < EXCESSIVE_SPLIT_COUNT; index++) {
      leader.source.addSplit();
      added.addSplits(
          SplitPosition.newBuilder()
              .setId(SplitId.newBuilder().setSource("input").setSplit(Integer.toString(index)))
              .setIdentity(LeaderFixture.SPLIT_IDENTITY));
    }
    new CommandWriter(createContext())
        .proposeCommand(MetadataCommand.newBuilder().setAddSplits(added));
    leader.waitUntil(() -> leader.getMetadata().getInput().getSplitsCount() > 2);

    leader.changeLeader();
    leader.workers.getLast().process.killProcess();
    leader.waitUntil(() -> leader.getMetadata().getAttempt().getNumber() > 1);
    for (int checkpointCount = 0; checkpointCount < 2; checkpointCount++) {
      long previousId = leader.getDurableId();
      leader.waitUntil(() -> leader.getDurableId() > previousId);
    }

    assertThat(
            leader.getMetadata().getInput().getSplitsList().stream()
                .filter(split -> split.getNextOffset() == leader.getDurableId())
                .count())
        .isEqualTo(EXCESSIVE_SPLIT_COUNT);
  }

  @Test
  void namesACommandThatExceedsTheLimitAndDoesNotAppendIt() {
    LeaderContext context = createContext();
    var split = SplitPosition.newBuilder().setIdentity("x".repeat(ReplicatedLog.MAX_COMMAND_BYTES));

    new CommandWriter(context)
        .proposeCommand(
            MetadataCommand.newBuilder().setAddSplits(AddSplits.newBuilder().addSplits(split)));

    leader.events.runFor(Duration.ofMillis(100));
    assertThat(leader.getMetadata().getInput().getSplitsCount()).isEqualTo(2);
    assertThat(listWaitReasons(context))
        .anyMatch(reason -> reason.message().contains("ADD_SPLITS"));
    leader.events.runFor(Duration.ofSeconds(5));
    assertThat(listWaitReasons(context)).isEmpty();
  }

  private LeaderContext createContext() {
    var process =
        new SimulatedProcess(leader.events, new SimulatedNetwork(leader.events), "writer");
    return new LeaderContext(1, null, null, process, leader, process.createScheduler("control"));
  }

  private static List<WaitReason> listWaitReasons(LeaderContext context) {
    List<WaitReason> reasons = new ArrayList<>();
    new LogKeepAlive(context, _ -> () -> {}).collectWaitReasons(reasons);
    return reasons;
  }
}
