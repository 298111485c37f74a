package io.keyflow.api.evolution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.RenamedFrom;
import io.keyflow.api.evolution.JobComparison.Change;
import io.keyflow.api.evolution.JobComparison.Kind;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class JobComparisonTest {
  enum OldStatus {
    ARRIVED
  }

  enum NewStatus {
    ARRIVED,
    LOST
  }

  record Before(int count, String site, OldStatus status) {}

  record SameBytes(long count, @RenamedFrom("site") String facility, NewStatus status) {}

  record Extended(int count, String site, OldStatus status, @Nullable String dock) {}

  private static final StateDescriptor BEFORE = declareValue("s", Before.class);

  @Test
  void unchangedJobHasNoChangesAndKeepsItsHistory() {
    JobSchema stored =
        compare(createJob(BEFORE), createJob(declareValue("s", Extended.class))).schema();

    JobComparison comparison = compare(stored, createJob(declareValue("s", Extended.class)));

    assertThat(comparison.changes()).isEmpty();
    assertThat(comparison.schema().toBytes()).isEqualTo(stored.toBytes());
  }

  @Test
  void changeThatKeepsAllBytesAddsNoVersionButCanBeIrreversible() {
    JobComparison comparison =
        compare(createJob(BEFORE), createJob(declareValue("s", SameBytes.class)));

    assertThat(getStates(comparison.schema()).getFirst().valueConversions()).isEmpty();
    assertThat(comparison.changes())
        .map(Change::toString)
        .containsExactly(
            "converted stage/s.count: int becomes long.",
            "converted stage/s.facility: is renamed from 'site'.",
            "converted stage/s.status.LOST: is added.",
            "irreversible stage/s.count: a return to the previous job would be refused: type long became int. Keep the type, or add a field with a new name.");
  }

  @Test
  void previousJobTakesBackAnAddedFieldAsAFurtherVersion() {
    JobComparison forward =
        compare(createJob(BEFORE), createJob(declareValue("s", Extended.class)));
    JobComparison backward = compare(forward.schema(), createJob(BEFORE));

    assertThat(forward.listChanges(Kind.IRREVERSIBLE)).isEmpty();
    assertThat(backward.changes())
        .map(Change::toString)
        .containsExactly("dropped stage/s.dock: the field's values are discarded.");
    assertThat(getStates(backward.schema()).getFirst().valueConversions()).hasSize(2);
    assertThat(getStage(backward.schema()).continues(getStage(createJob(BEFORE)))).isTrue();
    assertThat(getStage(createJob(BEFORE)).continues(getStage(backward.schema()))).isFalse();
  }

  @Test
  void olderCheckpointFollowsTheStepsOfTheLaterJobs() {
    record Reduced(int count, OldStatus status) {}
    record Replaced(int count, OldStatus status, String dock) {}
    JobSchema first = createJob(BEFORE);
    JobSchema third = createJob(declareValue("s", Replaced.class));
    JobSchema history =
        compare(compare(first, createJob(declareValue("s", Reduced.class))).schema(), third)
            .schema();

    assertThat(compare(first, third).describeRefusal()).contains("suggests a rename");
    assertThat(compare(first, history).requireSchema()).isEqualTo(history);
  }

  @Test
  void schemaWithoutTheConversionOfReorderedConstantsDoesNotContinue() {
    enum Reordered {
      LOST,
      ARRIVED
    }

    assertThat(
            getStage(createJob(declareValue("s", Reordered.class)))
                .continues(getStage(createJob(declareValue("s", NewStatus.class)))))
        .isFalse();
  }

  @Test
  void statesKeepTheirSlotsAndAReusedNameGetsANewOne() {
    StateDescriptor other = declareValue("other", Long.class);
    JobSchema first = createJob(BEFORE, other);

    JobSchema second =
        JobComparison.compare(
                first, createJob(other), new Removals(Set.of(), Set.of("stage/s")), Set.of())
            .requireSchema();
    StageSchema third = getStage(compare(second, createJob(BEFORE, other)).requireSchema());

    assertThat(third.findSlot("other")).isEqualTo(1);
    assertThat(third.findSlot("s")).isEqualTo(2);
  }

  @Test
  void reusedStageNameIsAnotherStage() {
    JobSchema first = createJob(BEFORE);
    JobSchema second =
        JobComparison.compare(
                first, new JobSchema(List.of()), new Removals(Set.of("stage"), Set.of()), Set.of())
            .requireSchema();

    JobSchema third = compare(second, first).requireSchema();

    assertThat(third.listStagesAbsentFrom(first)).containsExactly("stage");
    assertThat(getStage(third).continues(getStage(first))).isFalse();
  }

  @Test
  void refusesStructureChangesThatLoseData() {
    StateDescriptor list = new ListStateDescriptor<>("s", Codecs.LONG, 32);

    assertRefused(list, declareValue("other", Long.class), "--drop-state stage/s");
    assertRefused(list, declareValue("s", Long.class), "LIST state became VALUE state");
    assertRefused(list, new ListStateDescriptor<>("s", Codecs.LONG, 31), "at least 32");
    assertRefused(
        new MapStateDescriptor<>("s", Codecs.LONG, Codecs.LONG),
        new MapStateDescriptor<>("s", Codecs.STRING, Codecs.LONG),
        "map key type");
    assertThat(compare(createJob(list), new JobSchema(List.of())).describeRefusal())
        .contains("--drop-stage stage");
  }

  @Test
  void refusesToDropWhatTheJobStillDeclares() {
    JobSchema job = createJob(BEFORE);

    assertThat(
            JobComparison.compare(
                    job, job, new Removals(Set.of("stage"), Set.of("stage/s")), Set.of())
                .listChanges(Kind.REFUSED))
        .map(Change::path)
        .containsExactly("stage", "stage/s");
  }

  @Test
  void refusesAFormerNameThatIsStillInUse() {
    record Swapped(@RenamedFrom("second") String first, String second) {}

    assertThatThrownBy(() -> Codecs.of(Swapped.class))
        .hasMessageContaining("@RenamedFrom(\"second\")");
  }

  private static void assertRefused(
      StateDescriptor stored, StateDescriptor declared, String expectedMessage) {
    assertThatThrownBy(compare(createJob(stored), createJob(declared))::requireSchema)
        .isInstanceOf(IncompatibleSchemaException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static JobComparison compare(JobSchema stored, JobSchema declared) {
    return JobComparison.compare(
        JobSchema.fromBytes(stored.toBytes()), declared, Removals.NONE, Set.of());
  }

  private static StateDescriptor declareValue(String name, Class<?> type) {
    return new ValueStateDescriptor<>(name, Codecs.of(type));
  }

  private static JobSchema createJob(StateDescriptor... states) {
    return new JobSchema(
        List.of(new StageSchema("stage", Stream.of(states).map(StateSchema::of).toList())));
  }

  private static StageSchema getStage(JobSchema job) {
    return job.stages().getFirst();
  }

  private static List<StateSchema> getStates(JobSchema job) {
    return getStage(job).states();
  }
}
