package io.keyflow.coordinator.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.control.CheckpointAcknowledgement;
import io.keyflow.protocol.control.CheckpointPart;
import io.keyflow.protocol.manifest.KeyGroupSet;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * D6. Workers 1 and 2 own a key group each. Worker 3 is leaving, and writes the part of worker 2.
 */
class CompletenessCheckTest {
  private static final long BASE_ID = 7;

  private final CheckpointAcknowledgement.Builder owner = createAcknowledgement(0, 1);
  private final CheckpointAcknowledgement.Builder sender = createAcknowledgement(1, 1);
  private final CheckpointAcknowledgement.Builder writer = createAcknowledgement(0, 0);
  private final Map<Long, CheckpointAcknowledgement.Builder> received =
      new TreeMap<>(Map.of(1L, owner, 2L, sender, 3L, writer));

  @BeforeEach
  void routeParts() {
    owner.getObjectBuilder().setName("first");
    sender.getPartBuilder().setWriterIncarnation(3);
    writer.getObjectBuilder().setName("second");
    writer.getPartBuilder().addIncludedIncarnations(2);
  }

  @Test
  void acceptsAnAdoptedEntryWithEveryPart() {
    assertThat(describeOmission(true)).isEmpty();
  }

  @Test
  void findsAMissingWriterIfTheTriggerHadNoParticipantCount() {
    received.values().forEach(answer -> answer.getPartBuilder().clearParticipantCount());
    received.remove(3L);

    assertThat(describeOmission(true)).contains("has sent its part to incarnation 3");
  }

  @Test
  void findsAnObjectThatLacksAPart() {
    writer.getPartBuilder().clearIncludedIncarnations();

    assertThat(describeOmission(false)).contains("has sent its part to incarnation 3");
  }

  @Test
  void findsAMissingParticipantThatHasOnlyOutput() {
    sender.getPartBuilder().clearWriterIncarnation();
    received.remove(3L);

    assertThat(describeOmission(true)).contains("one of 3 participants, but 2");
  }

  @Test
  void findsAKeyGroupWithoutAPart() {
    sender.getPartBuilder().clearKeyGroups();

    assertThat(describeOmission(false)).isEqualTo("no part has key groups 1-1");
  }

  @Test
  void findsChangesThatFollowAnotherCheckpoint() {
    owner.getPartBuilder().setBaseCheckpointId(BASE_ID + 1);

    assertThat(describeOmission(false)).contains("since checkpoint 8, expected 7");
  }

  @Test
  void acceptsASenderOfTheEarlierReleaseOnlyWithKnownRoutes() {
    sender.clearPart();

    assertThat(describeOmission(false)).isEmpty();
    assertThat(describeOmission(true)).contains("does not name the object");
  }

  @Test
  void acceptsAWriterOfTheEarlierRelease() {
    writer.clearPart();

    assertThat(describeOmission(true)).isEmpty();
  }

  private String describeOmission(boolean hasUnknownRoutes) {
    Map<Long, CheckpointAcknowledgement> acknowledgements = new TreeMap<>();
    received.forEach((incarnation, answer) -> acknowledgements.put(incarnation, answer.build()));
    return new CompletenessCheck(acknowledgements, 2, BASE_ID, hasUnknownRoutes)
        .findOmission()
        .orElse("");
  }

  private static CheckpointAcknowledgement.Builder createAcknowledgement(
      int firstKeyGroup, int keyGroupCount) {
    return CheckpointAcknowledgement.newBuilder()
        .setPart(
            CheckpointPart.newBuilder()
                .setKeyGroups(
                    KeyGroupSet.newBuilder().addRuns(firstKeyGroup).addRuns(keyGroupCount))
                .setBaseCheckpointId(BASE_ID)
                .setParticipantCount(3));
  }
}
