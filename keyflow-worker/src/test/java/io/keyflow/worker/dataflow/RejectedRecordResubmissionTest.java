package io.keyflow.worker.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.keyflow.api.FailurePolicy;
import io.keyflow.api.Job;
import io.keyflow.api.KeyedStream;
import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.function.TwoInputKeyedFunction;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.LatePolicy;
import io.keyflow.api.window.Windows;
import io.keyflow.checkpoint.BlockContent;
import io.keyflow.checkpoint.CheckpointObjectWriter;
import io.keyflow.checkpoint.Resubmissions;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import io.keyflow.testsupport.connector.SimulatedStore;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.task.OutputBlock;
import java.io.IOException;
import java.time.DayOfWeek;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RejectedRecordResubmissionTest {
  private static final String KEY = TestCluster.KEYS.getFirst();
  private static final String OTHER_KEY = TestCluster.KEYS.getLast();

  private final SimulatedStore store = new SimulatedStore();
  private final List<Resubmission> resubmissions = new ArrayList<>();

  @Test
  void appliesEachRecordOnceAcrossCheckpointsRollbacksAndAChangeOfTheReader() throws IOException {
    try (var cluster =
        new TestCluster(2, 1)
            .startJob(new CountingJob(), 3, Map.of("shuffle.buffer-size", "8KiB"))) {
      addResubmission(
          IntStream.range(0, 300)
              .mapToObj(
                  index ->
                      createSourceRecord(
                          new Event(TestCluster.KEYS.get(index % 200), KEY, index).toJson()))
              .toList());
      addResubmission(List.of(createSourceRecord(new Event(KEY, KEY, 300).toJson())));
      Set<ResubmissionPosition> positions = new HashSet<>();
      while (cluster.saved.getResubmissionPosition().getSequence() <= resubmissions.size()) {
        assertThat(cluster.attempt).isLessThan(100);
        long countBefore = cluster.sumCounts(0);
        sendResubmissions(cluster);
        cluster.waitUntil(() -> cluster.sumCounts(0) > countBefore);
        cluster.takeCheckpoint();
        positions.add(cluster.saved.getResubmissionPosition());
        cluster.advanceMillis(5);
        Collections.rotate(cluster.workers, 1);
        cluster.startAttempt(cluster.workers);
        cluster.waitUntilCaughtUp();
      }

      assertThat(positions)
          .as("a checkpoint inside a replay")
          .anyMatch(position -> position.getBlockIndex() > 0);
      assertThat(cluster.sumCounts(0)).isEqualTo(301);
      assertThat(cluster.readCount(1, KEY)).isEqualTo(2 * 301);
      assertThat(cluster.saved.getOutput(0)).hasSize(301).doesNotHaveDuplicates();
    }
  }

  @Test
  void catchesUpOnlyAfterTheResubmissionsOfALostCheckpoint() throws IOException {
    try (var cluster = new TestCluster(1, 1).startJob(new CountingJob(), 2, Map.of())) {
      addResubmission(Collections.nCopies(3, createSourceRecord(new Event(KEY, KEY, 0).toJson())));
      cluster.takeCheckpoint();
      cluster.saved.setCatchUpResubmissionBlock(2, 0);
      for (int round = 0; round < 2; round++) {
        cluster.startAttempt(cluster.workers);
        cluster.advanceMillis(5000);
        assertThat(cluster.workers).allMatch(worker -> worker.caughtUpAttempt < cluster.attempt);
        cluster.takeCheckpoint();
      }

      sendResubmissions(cluster);
      cluster.waitUntilCaughtUp();

      assertThat(cluster.readCount(0, KEY)).isEqualTo(3);
      cluster.takeCheckpoint();
      assertThat(cluster.saved.getResubmissionPosition().getCatchUpSequence()).isZero();
    }
  }

  @Test
  void sendsARecordOfARenamedSourceToTheSourceThatReadsItsPartitionNow() throws IOException {
    try (var cluster = new TestCluster(1, 1).startJob(new CountingJob(), 2, Map.of())) {
      addResubmission(
          List.of(createSourceRecord(new Event(KEY, KEY, 0).toJson()).setSource("former")));
      finishResubmissions(cluster);

      assertThat(cluster.readCount(0, KEY)).isEqualTo(1);
    }
  }

  @Test
  void sendsAStagesEventAndASinksRecordToThatDestinationOnly() throws IOException {
    try (var cluster = new TestCluster(1, 1).startJob(new CountingJob(), 2, Map.of())) {
      addResubmission(
          List.of(
              createSourceRecord(new Event(OTHER_KEY, KEY, 0).toJson())
                  .setStage("second")
                  .setInputNames("first")
                  .setInputIndex(0)
                  .setKey(ByteString.copyFromUtf8(KEY)),
              ResubmittedRecord.newBuilder()
                  .setSink("output")
                  .setValue(ByteString.copyFromUtf8("set aside"))));
      finishResubmissions(cluster);

      assertThat(cluster.sumCounts(0)).isZero();
      assertThat(cluster.readCount(1, KEY)).isEqualTo(1);
      assertThat(cluster.saved.getOutput(0)).containsExactly("set aside");
    }
  }

  @Test
  void sendsASinksRecordToTheSinkThatHasItsTopicNow() throws IOException {
    Job job =
        builder -> {
          var events = CountingJob.readEvents(builder);
          events.writeJson("output", Event.class, Event::key);
          events.writeJson("audit", Event.class, Event::key);
        };
    try (var cluster = new TestCluster(1, 1).startJob(job, 1, Map.of())) {
      addResubmission(
          List.of(
              ResubmittedRecord.newBuilder()
                  .setSink("output")
                  .setSinkUri("kafka:audit")
                  .setValue(ByteString.copyFromUtf8("set aside"))));
      finishResubmissions(cluster);

      assertThat(cluster.saved.getOutput(0)).isEmpty();
      assertThat(cluster.saved.getOutput(1)).containsExactly("set aside");
    }
  }

  @Test
  void rejectsAFailingRecordAgainOnceWithItsAttributes() throws IOException {
    Job job =
        builder ->
            CountingJob.countEvents(
                "first",
                CountingJob.readEvents(builder).filter(event -> 1 / event.time() > 0),
                Event::key);
    try (var cluster = new TestCluster(1, 1).startJob(job, 2, Map.of())) {
      addResubmission(
          List.of(
              createSourceRecord("not json")
                  .setOffset(7)
                  .setTimestampMillis(5)
                  .setKey(ByteString.EMPTY)
                  .addHeaders(
                      ResubmittedRecord.Header.newBuilder()
                          .setName(ByteString.copyFromUtf8("trace"))),
              createSourceRecord(new Event(KEY, "", 0).toJson()),
              createSourceRecord("{}").setSource("removed").setPartition("other")));
      sendResubmissions(cluster);
      cluster.advanceMillis(100);
      cluster.startAttempt(cluster.workers);
      finishResubmissions(cluster);

      assertThat(cluster.saved.getOutput(OutputBlock.REJECTED_RECORDS))
          .satisfiesExactly(
              json ->
                  assertThat(json)
                      .contains("\"offset\":7")
                      .endsWith(
                          "\"timestamp\":5,\"key\":\"\",\"headers\":[{\"name\":\"trace\"}],\"value\":\"not json\"}"),
              json -> assertThat(json).contains("ArithmeticException"),
              json -> assertThat(json).contains("no source 'removed'"));
    }
  }

  @Test
  void rejectsARecordWhoseCallDoesNotReturnAndAppliesTheOthers() throws IOException {
    try (var cluster = new TestCluster(1, 1)) {
      Predicate<Event> filter =
          event -> {
            if (event.time() < 0) {
              cluster.advanceMillis(5000);
            }
            return true;
          };
      cluster.startJob(
          builder ->
              CountingJob.countEvents(
                  "first", CountingJob.readEvents(builder).filter(filter), Event::key),
          1,
          Map.of("worker.function-timeout", "1s"));
      addResubmission(
          LongStream.of(1, -1, 2)
              .mapToObj(time -> createSourceRecord(new Event(KEY, "", time).toJson()))
              .toList());
      finishResubmissions(cluster);

      assertThat(cluster.readCount(0, KEY)).isEqualTo(2);
      assertThat(cluster.saved.getOutput(OutputBlock.REJECTED_RECORDS))
          .singleElement()
          .asString()
          .contains("CallTimeoutException");
    }
  }

  @Test
  void movesNoWatermarkAndCountsNoEventTwiceInSlidingWindows() throws IOException {
    Job job =
        builder ->
            CountingJob.readEvents(builder)
                .withEventTime(EventTime.of(Event::time, Duration.ZERO))
                .keyBy(Event.class, Event::key)
                .aggregateWindows(
                    "first",
                    Windows.ofSliding(Duration.ofSeconds(2), Duration.ofSeconds(1)),
                    Codecs.LONG,
                    () -> 0L,
                    (count, _) -> count + 1);
    try (var cluster = new TestCluster(1, 1).startJob(job, 1, Map.of())) {
      cluster.source.appendRecord(0, new Event(KEY, "", 5000).toJson());
      cluster.advanceMillis(1000);
      cluster.takeCheckpoint();
      long watermark = cluster.saved.getClocks("first").getEventTimeMillis();
      addResubmission(
          List.of(
              createSourceRecord(new Event(KEY, "", 9000).toJson()),
              createSourceRecord(new Event(KEY, "", 4500).toJson())
                  .setStage("first")
                  .setTimestampMillis(4500)
                  .setKey(ByteString.copyFromUtf8(KEY))));
      finishResubmissions(cluster);

      assertThat(cluster.saved.getClocks("first").getEventTimeMillis()).isEqualTo(watermark);
      assertThat(cluster.saved.getOutput(OutputBlock.REJECTED_RECORDS))
          .singleElement()
          .asString()
          .contains("sliding windows");
    }
  }

  @Test
  void sendsARecordOfARemovedSourceToNoOtherSourceOfItsPartition() throws IOException {
    try (var cluster = new TestCluster(1, 1).startJob(new CountingJob(), 2, Map.of())) {
      addResubmission(
          List.of(
              createSourceRecord(new Event(KEY, KEY, 0).toJson())
                  .setSource("removed")
                  .setPartitionShared(true)));

      finishResubmissions(cluster);

      assertThat(cluster.sumCounts(0)).isZero();
      assertThat(cluster.saved.getOutput(OutputBlock.REJECTED_RECORDS))
          .singleElement()
          .asString()
          .contains("no source 'removed'");
    }
  }

  @Test
  void appliesAFailedEventOfSlidingWindowsAndKeepsTheOriginOfARenamedSource() throws IOException {
    Job job =
        builder ->
            CountingJob.readEvents(builder)
                .withEventTime(EventTime.of(Event::time, Duration.ZERO))
                .keyBy(Event.class, Event::key)
                .aggregateWindows(
                    "first",
                    Windows.ofSliding(Duration.ofSeconds(2), Duration.ofSeconds(1)),
                    Codecs.LONG,
                    () -> 0L,
                    (count, _) -> count + 1);
    try (var cluster = new TestCluster(1, 1).startJob(job, 1, Map.of())) {
      addResubmission(
          List.of(
              createSourceRecord(new Event(KEY, "", 1).toJson())
                  .setSource("former")
                  .setOffset(7)
                  .setStage("first")
                  .setInputNames(TestCluster.SOURCE_NAME)
                  .setLate(false)
                  .setTimestampMillis(Long.MAX_VALUE - 1)
                  .setKey(ByteString.copyFromUtf8(KEY))));

      finishResubmissions(cluster);

      assertThat(cluster.saved.getOutput(OutputBlock.REJECTED_RECORDS))
          .singleElement()
          .asString()
          .contains("outside the range of windows", "\"partition\":\"0\",\"offset\":7");
    }
  }

  public record Ratio(double value) {}

  public record WeightedRatio(double value, Optional<Long> weight) {}

  public record RequiredWeightRatio(double value, long weight) {}

  @Test
  void resubmitsAnEventOnceWithAnInfinityAfterItsTypeHasGainedAField() throws IOException {
    rejectEvent(Codecs.of(Ratio.class), new Ratio(Double.POSITIVE_INFINITY), false);

    assertThat(resubmitEvents(Codecs.of(WeightedRatio.class)))
        .containsExactly(new WeightedRatio(Double.POSITIVE_INFINITY, Optional.empty()));
  }

  @Test
  void resubmitsNoEventThatLacksARequiredField() throws IOException {
    rejectEvent(Codecs.of(Ratio.class), new Ratio(1.5), false);

    assertThat(resubmitEvents(Codecs.of(RequiredWeightRatio.class))).isEmpty();
  }

  @Test
  void resubmitsAnEventOfACustomCodecThatHasTimedOut() throws IOException {
    Codec<String> codec =
        new Codec<>() {
          @Override
          public void encode(String value, ByteWriter output) {
            output.writeString(value);
          }

          @Override
          public String decode(ByteReader input) {
            return input.readString();
          }

          @Override
          public void writeJson(String value, JsonWriter output) {
            output.writeString(value);
          }

          @Override
          public String readJson(JsonReader input) {
            return Codecs.STRING.readJson(input);
          }

          @Override
          public Schema getSchema() {
            return Schema.ofOpaque("text");
          }
        };
    rejectEvent(codec, "parcel", true);

    assertThat(resubmitEvents(codec)).containsExactly("parcel");
  }

  @Test
  void sendsAnEventToItsInputAfterTheStageHasLostAnother() throws IOException {
    addResubmission(
        IntStream.range(0, 2)
            .mapToObj(
                index ->
                    createSourceRecord(Integer.toString(index))
                        .setStage("first")
                        .setInputIndex(index)
                        .setInputNames("removed " + TestCluster.SOURCE_NAME)
                        .setKey(ByteString.copyFromUtf8(KEY)))
            .toList());

    assertThat(resubmitEvents(Codecs.LONG)).containsExactly(1L);
  }

  @Test
  void resubmitsAnEventOfVersion020OnlyToTheInputThatClaimsIt() throws IOException {
    addResubmission(
        List.of(
            createSourceRecord("7")
                .setStage("first")
                .setInputIndex(0)
                .setKey(ByteString.copyFromUtf8(KEY))));

    assertThat(resubmitEvents(Codecs.LONG)).isEmpty();
    assertThat(resubmitEvents(Codecs.LONG, input -> input.withInputName("input-0")))
        .containsExactly(7L);
  }

  @Test
  void resubmitsAnEventWhoseEnumHasBecomeAString() throws IOException {
    rejectEvent(Codecs.of(DayOfWeek.class), DayOfWeek.MONDAY, false);

    assertThat(resubmitEvents(Codecs.STRING)).containsExactly("MONDAY");
  }

  @Test
  void sendsNoEventOfARemovedSourceToANewInputOfTheSameType() throws IOException {
    addResubmission(
        List.of(
            createSourceRecord("0")
                .setSource("removed")
                .setPartition("removed-0")
                .setStage("first")
                .setInputIndex(1)
                .setInputNames("other removed")
                .setPayload(ByteString.copyFrom(new byte[1]))
                .setSchema(ByteString.copyFrom(JobSchema.encodeSchema(Codecs.LONG.getSchema())))
                .setKey(ByteString.copyFromUtf8(KEY))));

    assertThat(resubmitEvents(Codecs.LONG)).isEmpty();
  }

  @Test
  void sendsNoHeldEventOfARemovedSourceToANewInputOfTheSameType() {
    Job previousJob =
        builder -> {
          CountingJob.readEvents(builder).writeJson("output", Event.class, Event::key);
          var input = builder.readJson("table", Event.class).keyBy(Event.class, Event::key);
          input.processWith(
              "first",
              input,
              new TwoInputKeyedFunction<Event, Event, Void>() {
                @Override
                public void processFirst(Event event, KeyedContext<Void> context) {
                  throw new IllegalStateException("not fixed");
                }

                @Override
                public void processSecond(Event event, KeyedContext<Void> context) {}
              });
        };
    List<Event> events = new ArrayList<>();
    try (var cluster = new TestCluster(1, 1)) {
      cluster.addSecondSource();
      cluster.secondSourceSplitName = "00"; // The same index, but not the other source's name.
      cluster.startJob(previousJob, 1, Map.of());
      cluster.table.appendRecord(0, new Event(KEY, "", 0).toJson());
      cluster.advanceMillis(1000);
      cluster.takeCheckpoint();
      cluster.removeSecondSource();
      cluster.createWorkers(
          builder ->
              CountingJob.readEvents(builder)
                  .keyBy(Event.class, Event::key)
                  .<Void>process("first", (event, _) -> events.add(event)),
          1,
          Map.of());

      cluster.startAttempt(List.of(cluster.workers.getLast()));
      var otherEvent = new Event(OTHER_KEY, "", 0);
      cluster.source.appendRecord(0, otherEvent.toJson());
      cluster.advanceMillis(10_000);

      assertThat(events).containsExactly(otherEvent);
    }
  }

  @Test
  void rejectsAResubmittedEventThatItsStageWouldDropAsLate() throws IOException {
    Job job =
        builder ->
            CountingJob.countEvents(
                    "first",
                    CountingJob.readEvents(builder)
                        .withEventTime(EventTime.of(Event::time, Duration.ZERO)),
                    Event::key)
                .withLatePolicy(LatePolicy.DROP);
    try (var cluster = new TestCluster(1, 1).startJob(job, 1, Map.of())) {
      cluster.source.appendRecord(0, new Event(KEY, "", 5000).toJson());
      cluster.advanceMillis(30_000);
      cluster.source.appendRecord(0, new Event(KEY, "", 1).toJson());
      addResubmission(List.of(createSourceRecord(new Event(KEY, "", 2).toJson()).setOffset(7)));

      finishResubmissions(cluster);

      assertThat(cluster.saved.getOutput(OutputBlock.REJECTED_RECORDS))
          .singleElement()
          .asString()
          .contains("\"offset\":7,", "Late event: timestamp 2 ");
    }
  }

  /** Makes a job reject {@code value}, and adds a resubmission of the stored record. */
  private <T> void rejectEvent(Codec<T> codec, T value, boolean timesOut) throws IOException {
    try (var cluster = new TestCluster(1, 1)) {
      KeyedFunction<T, T> function =
          (_, context) -> {
            if (timesOut) {
              cluster.advanceMillis(5000);
            }
            List.of("one cause", "another cause").forEach(context::rejectEvent);
          };
      cluster.startJob(
          builder ->
              CountingJob.readEvents(builder)
                  .map(_ -> value)
                  .keyBy(codec, _ -> KEY)
                  .process("first", function)
                  .withFailurePolicy(FailurePolicy.REJECT),
          1,
          Map.of("worker.function-timeout", "1s"));
      cluster.source.appendRecord(0, new Event(KEY, "", 0).toJson());
      cluster.advanceMillis(10_000);
      cluster.takeCheckpoint();
      List<String> lines = cluster.saved.getOutput(OutputBlock.REJECTED_RECORDS);
      assertThat(lines).hasSize(1);
      addResubmission(
          List.of(
              createSourceRecord(value instanceof Enum<?> ? "\"" + value + "\"" : "null")
                  .setStage("first")
                  .setKey(ByteString.copyFromUtf8(KEY))
                  .setInputNames(TestCluster.SOURCE_NAME)
                  .setPayload(decodeField(lines.getFirst(), "payload"))
                  .setSchema(decodeField(lines.getFirst(), "schema"))));
    }
  }

  private <T> List<T> resubmitEvents(Codec<T> codec) {
    return resubmitEvents(codec, UnaryOperator.identity());
  }

  private <T> List<T> resubmitEvents(Codec<T> codec, UnaryOperator<KeyedStream<T>> inputChange) {
    List<T> events = new ArrayList<>();
    Job job =
        builder ->
            inputChange
                .apply(
                    CountingJob.readEvents(builder)
                        .map(_ -> events.getFirst())
                        .keyBy(codec, _ -> KEY))
                .<T>process("first", (event, _) -> events.add(event));
    try (var cluster = new TestCluster(1, 1).startJob(job, 1, Map.of())) {
      finishResubmissions(cluster);
    }
    return events;
  }

  private static ByteString decodeField(String json, String name) {
    Matcher field = Pattern.compile(name + "_base64\":\"([^\"]*)").matcher(json);
    assertThat(field.find()).as("%s is in %s", name, json).isTrue();
    return ByteString.copyFrom(Base64.getDecoder().decode(field.group(1)));
  }

  private static ResubmittedRecord.Builder createSourceRecord(String value) {
    return ResubmittedRecord.newBuilder()
        .setSource(TestCluster.SOURCE_NAME)
        .setPartition("0")
        .setValue(ByteString.copyFromUtf8(value));
  }

  private void addResubmission(List<ResubmittedRecord.Builder> records) throws IOException {
    long sequence = resubmissions.size() + 1L;
    try (var writer = new CheckpointObjectWriter(store, sequence + ".replay", sequence)) {
      for (ResubmittedRecord.Builder record : records) {
        var block = new ByteWriter();
        Resubmissions.appendRecord(block, record.build());
        writer.writeOutputBlock(
            Resubmissions.BLOCK_NAME,
            sequence,
            1,
            BlockContent.wrapArray(block.getArray()),
            block.getPosition());
      }
      CheckpointObject object = writer.commitObject();
      resubmissions.add(
          Resubmission.newBuilder()
              .setSequence(sequence)
              .setObjectName(object.getName())
              .setSizeBytes(object.getSizeBytes())
              .setIndexOffset(object.getIndexOffset())
              .build());
    }
  }

  private void sendResubmissions(TestCluster cluster) {
    cluster.members.forEach(
        worker ->
            worker.dataflow.updateResubmissions(
                new AttemptId(cluster.attempt), List.copyOf(resubmissions), store));
  }

  private void finishResubmissions(TestCluster cluster) {
    sendResubmissions(cluster);
    cluster.waitUntil(cluster.members.getFirst().dataflow::isCheckpointRequested);
    cluster.advanceMillis(1000);
    cluster.takeCheckpoint();
  }
}
