package io.keyflow.coordinator.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.Sink;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.metadata.StartAttempt;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** M3. The sink with the name "old" fails until a test repairs it. */
class SinkPredecessorsTest {
  private final List<String> first = new ArrayList<>();
  private final List<String> second = new ArrayList<>();
  private final OutputFixture leader =
      new OutputFixture(
          Map.of("topic:first", createSink(first), "topic:second", createSink(second)));
  private boolean isRepaired;

  @Test
  void publishesARenamedSinkAfterItsFormerNameAlsoOnANewLeader() throws IOException {
    completeAttempt(1, Map.of("old", "topic:first"), "old");
    completeAttempt(2, Map.of("new", "topic:first", "other", "topic:second"), "new");
    completeAttempt(3, leader.sinkUris, "other");

    leader.runForSeconds(3);
    leader.changeLeader();
    leader.runForSeconds(3);

    assertThat(first).isEmpty();
    assertThat(second).containsExactly("3");
    assertThat(leader.publisher.getWaitReasons())
        .map(WaitReason::message)
        .anyMatch(message -> message.contains("'new' waits until the earlier job's sink 'old'"));
    repairSink();
    assertThat(first).containsExactly("1", "2");
  }

  @Test
  void keepsTheOrderOfEachDestinationWhenSinksAreSwappedRepeatedly() throws IOException {
    completeAttempt(1, Map.of("old", "topic:second", "new", "topic:first"), "old");
    completeAttempt(2, Map.of("old", "topic:first", "new", "topic:second"), "old");
    completeAttempt(3, Map.of("old", "topic:second", "new", "topic:first"), "new");

    leader.runForSeconds(3);
    repairSink();

    assertThat(first).containsExactly("2", "3");
    assertThat(second).containsExactly("1");
  }

  @Test
  void delaysNoSinkOfTheSameJob() throws IOException {
    completeAttempt(1, Map.of("old", "topic:first", "new", "topic:first"), "old");
    completeAttempt(2, leader.sinkUris, "new");

    leader.runForSeconds(3);

    assertThat(first).containsExactly("2");
  }

  private void repairSink() {
    isRepaired = true;
    leader.runForSeconds(12);
    assertThat(leader.getUnpublishedIds()).isEmpty();
  }

  /** Completes a checkpoint whose only record is its ID, and starts the next attempt. */
  private void completeAttempt(long checkpointId, Map<String, String> sinkUris, String sink)
      throws IOException {
    leader.sinkUris = sinkUris;
    leader.completeCheckpoint(checkpointId, Map.of(sink, List.of(Long.toString(checkpointId))));
    leader.applyCommand(
        MetadataCommand.newBuilder()
            .setStartAttempt(
                StartAttempt.newBuilder()
                    .setAttempt(MetadataQueries.getNextAttempt(leader.getMetadata()).value())));
  }

  private Sink createSink(List<String> values) {
    return (_, sinkName) ->
        (_, batch) -> {
          if (sinkName.equals("old") && !isRepaired) {
            throw new IOException("Injected fault");
          }
          batch.forEachRecord((_, value) -> values.add(new String(value, UTF_8)));
        };
  }
}
