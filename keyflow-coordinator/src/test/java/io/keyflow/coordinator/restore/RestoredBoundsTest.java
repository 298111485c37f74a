package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.connector.StartingOffsets;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.time.EventTime;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.config.SinkBindings;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.testsupport.connector.SimulatedSource;
import io.keyflow.testsupport.connector.SimulatedStore;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.FaultPeriod;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The source has two splits of 10 records, and the job starts it at the latest offsets. */
class RestoredBoundsTest {
  private final EventQueue events = new EventQueue(1, _ -> {});
  private final SimulatedSource source = new SimulatedSource(events);
  private InputPosition previous = InputPosition.getDefaultInstance();

  @BeforeEach
  void createSplits() {
    for (int split = 0; split < 2; split++) {
      source.addSplit();
      for (int offset = 0; offset < 10; offset++) {
        source.appendRecord(split, "1");
      }
    }
  }

  @Test
  void appliesStartingOffsetsOnlyToASourceWithoutPositions() throws IOException {
    assertThat(completeNewSource(true, createRequest(true, false)))
        .containsExactly("10-10", "10-10");
    assertThat(completeRanges(false, createInput(createPosition(3)))).containsExactly("3-");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repeatsTheStartOfASourceThatTheReplacedStateHasRead(boolean isEmpty) throws IOException {
    previous = createInput(createPosition(9).setStartOffset(4)).build();

    assertThat(completeNewSource(false, createRequest(isEmpty, false))).containsExactly("4-");
    assertThat(completeNewSource(true, createRequest(isEmpty, false)))
        .containsExactly("4-10", "0-10");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void skipsInputOnlyWithAConfirmationIfTheStartIsUnknown(boolean isEmpty) throws IOException {
    previous = createInput(createPosition(9)).build();

    assertThatThrownBy(() -> completeNewSource(false, createRequest(isEmpty, false)))
        .hasMessageContainingAll("--skip-missing-input", "split 0: offsets 0 to 9");
    assertThat(completeNewSource(false, createRequest(isEmpty, true)))
        .containsExactly("10-", "10-");
  }

  @Test
  void resolvesTheStartAgainIfTheReplacedStateHasReadAnotherTopic() throws IOException {
    previous = createInput(createPosition(9).setStartOffset(4).setIdentity("other")).build();

    assertThatThrownBy(() -> completeNewSource(false, createRequest(true, false)))
        .hasMessageContaining("--skip-missing-input");
    assertThat(completeNewSource(false, createRequest(true, true))).containsExactly("10-", "10-");
  }

  @Test
  @ExpectedFailure(bug = "261", message = "the start of the changed job")
  void appliesStartingOffsetsThatHaveChangedSinceTheFirstStart() throws IOException {
    // StartingOffsets.timestamp has selected offset 0.
    previous = createInput(createPosition(9).setStartOffset(0)).build();

    assertThat(completeNewSource(false, createRequest(true, true)))
        .as("the start of the changed job")
        .contains("10-");
  }

  @Test
  void doesNotMoveTheSplitsThatHaveAppearedSinceAStateWithoutAny() throws IOException {
    assertThat(completeRanges(false, InputPosition.newBuilder())).isEmpty();
  }

  @Test
  void boundsAnUnboundedStateWithTheSplitsThatItHadNotDiscovered() throws IOException {
    assertThat(completeRanges(true, createInput(createPosition(3))))
        .containsExactly("3-10", "0-10");
  }

  @Test
  void keepsTheSplitsAndEndsOfABoundedState() throws IOException {
    assertThat(completeRanges(true, createInput(createPosition(3).setEndOffset(5))))
        .containsExactly("3-5");
  }

  @Test
  void refusesFurtherInputForAStageThatHasEnded() {
    var ended = StageWatermark.newBuilder().setStage("stage").setInputEndMillis(1);
    var atEnd = createInput(createPosition(5).setEndOffset(5)).addWatermarks(ended);
    var rewound = createInput(createPosition(4).setEndOffset(5)).addWatermarks(ended);

    assertThatThrownBy(() -> completeRanges(false, atEnd)).hasMessageContaining("would be late");
    assertThatThrownBy(() -> completeRanges(true, rewound)).hasMessageContaining("would be late");
  }

  private static SplitPosition.Builder createPosition(long nextOffset) {
    return SplitPosition.newBuilder()
        .setId(SplitId.newBuilder().setSource("input").setSplit("0"))
        .setIdentity("topic")
        .setNextOffset(nextOffset);
  }

  private static InputPosition.Builder createInput(SplitPosition.Builder position) {
    return InputPosition.newBuilder().addSplits(position);
  }

  private static RestoreRequest createRequest(boolean isEmpty, boolean skipsInput) {
    return new RestoreRequest(isEmpty ? null : "savepoint", null, isEmpty, skipsInput, false, null);
  }

  /** The restored state is empty, or its job lacks the source. */
  private List<String> completeNewSource(boolean isBounded, RestoreRequest request)
      throws IOException {
    Manifest.Builder manifest = Manifest.newBuilder();
    manifest.getJobBuilder().addSources(request.empty() ? "input" : "other");
    return completeManifest(isBounded, manifest.build(), request);
  }

  private List<String> completeRanges(boolean isBounded, InputPosition.Builder input)
      throws IOException {
    Manifest manifest =
        Manifest.newBuilder()
            .setJob(JobDescriptor.newBuilder().addSources("input"))
            .setInput(input)
            .build();
    return completeManifest(isBounded, manifest, createRequest(false, false));
  }

  private List<String> completeManifest(
      boolean isBounded, Manifest manifest, RestoreRequest request) throws IOException {
    var restore =
        new RestorePlan(
            request,
            ClusterMetadata.getDefaultInstance(),
            Optional.empty(),
            previous,
            DroppedSplits.NONE);
    var plan =
        new InputPlan(
            new InputRepair(manifest, List.of(), List.of(), List.of()),
            manifest.getInput(),
            List.of(),
            Set.of());
    return RestoredBounds.completePositions(plan, createJob(isBounded), restore)
        .getManifest()
        .getInput()
        .getSplitsList()
        .stream()
        .map(
            split ->
                split.getNextOffset() + "-" + (split.hasEndOffset() ? split.getEndOffset() : ""))
        .toList();
  }

  private JobDeployment createJob(boolean isBounded) {
    JobGraph graph =
        JobBuilder.buildGraph(
            job -> {
              var input =
                  job.readJson("input", Long.class)
                      .withEventTime(EventTime.of(Long::longValue, Duration.ZERO))
                      .withStartingOffsets(StartingOffsets.latest());
              (isBounded ? input.withBoundedInput() : input)
                  .keyBy(Codecs.LONG, String::valueOf)
                  .process("stage", (_, _) -> {});
            });
    return new JobDeployment(
        graph,
        "fingerprint",
        Map.of("input", source.createNodeView(new FaultPeriod(events))),
        new SinkBindings(
            Map.of(),
            Map.of(),
            _ -> {
              throw new AssertionError("The job has no sink");
            }),
        new SimulatedStore(events),
        ClusterLocation.getDefaultInstance());
  }
}
