package io.keyflow.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.keyflow.api.FailurePolicy;
import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.evolution.IncompatibleSchemaException;
import io.keyflow.api.evolution.JobComparison;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.Removals;
import io.keyflow.api.format.TopicRecord;
import io.keyflow.api.graph.Edge;
import io.keyflow.api.graph.IndexNode;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.KeyedEdge;
import io.keyflow.api.graph.SinkNode;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.graph.TableNode;
import io.keyflow.api.metrics.JobMetric;
import io.keyflow.api.time.EventTime;
import io.keyflow.operators.record.KeyedFunctionException;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.operators.record.SourceRecordProcessor;
import io.keyflow.operators.table.TableRows;
import io.keyflow.routing.InputPosition;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a job on the calling thread, without a cluster or connectors. Each method returns after all
 * of its effects on every stage. Each source has one split.
 *
 * <p>Thread ownership: confined to one thread. It holds off-heap memory until it is closed.
 */
public final class JobHarness implements AutoCloseable {
  /**
   * The initial clock value. It is later than any realistic event time, so events advance
   * watermarks.
   */
  public static final Instant START_TIME = Instant.parse("2100-01-01T00:00:00Z");

  private final JobGraph graph;
  private final RecordRouter router;
  private final List<StageRunner<?>> stages = new ArrayList<>();
  private final Map<String, Long> sourceWatermarks = new HashMap<>();
  private final Map<String, TableRows<?>> tables = new HashMap<>();
  private final Map<String, Long> lastOffsetsBySource = new HashMap<>();
  private final Set<String> endedSources = new HashSet<>();
  private final Semaphore completedCalls = new Semaphore(0);
  private JobSchema schema;
  private long timeMillis = START_TIME.toEpochMilli();
  private long nextOffset;
  private int maxRecordBytes = SourceRecordProcessor.DEFAULT_MAX_RECORD_BYTES;
  private boolean restoresAfterEachRecord;

  public JobHarness(Job job) {
    this(job, Map.of());
  }

  public JobHarness(Job job, Map<String, String> parameters) {
    graph = JobBuilder.buildGraph(job, parameters);
    schema = JobSchema.of(graph);
    // Another instance of a job counts as an upgrade.
    String jobFingerprint = Objects.toIdentityString(job) + new TreeMap<>(parameters);
    router = new RecordRouter(graph);
    graph.tables().forEach(this::loadEmptyTable);
    for (StageNode<?> stage : graph.stages()) {
      stages.add(
          new StageRunner<>(stage, stages.size(), router, jobFingerprint, completedCalls::release));
    }
    for (SourceNode<?> source : graph.sources()) {
      if (source.eventTime() != null) {
        sourceWatermarks.put(source.name(), Long.MIN_VALUE);
      }
    }
  }

  /** Makes the harness take and restore a checkpoint after each record. Results must not change. */
  public JobHarness withRestoreAfterEachRecord() {
    restoresAfterEachRecord = true;
    return this;
  }

  /** Replaces the default of {@code source.max-record-size}, above which a record is rejected. */
  public JobHarness withMaxRecordBytes(int byteCount) {
    maxRecordBytes = byteCount;
    return this;
  }

  /** Sends one UTF-8 record, such as a JSON object, to a source. */
  public void sendRecord(String sourceName, String record) {
    sendRecord(sourceName, encodeUtf8(record));
  }

  /**
   * Sends one record to a source. It is rejected if a worker would reject it. An exception for
   * which a worker would hold the record propagates, and the record then has no effect.
   */
  public void sendRecord(String sourceName, byte[] record) {
    sendBinaryRecord(sourceName, TopicRecord.<byte[], byte[]>of(null, record));
  }

  /**
   * Sends a whole record whose key and value are text, to a source or a reference table. Without a
   * timestamp, it has the clock's.
   */
  public void sendTextRecord(String sourceName, TopicRecord<String, String> record) {
    String key = record.key();
    String value = record.value();
    sendBinaryRecord(
        sourceName,
        new TopicRecord<byte[], byte[]>(
            key == null ? null : encodeUtf8(key),
            value == null ? null : encodeUtf8(value),
            record.timestamp(),
            record.headers()));
  }

  /** Like {@link #sendTextRecord}, for any bytes. */
  public void sendBinaryRecord(String sourceName, TopicRecord<byte[], byte[]> record) {
    TableRows<?> table = tables.get(sourceName);
    if (table != null) {
      var _ =
          table.applyRecord(
              sourceName,
              nextOffset++,
              record.timestamp(),
              record.value(),
              RecordAttributes.of(record.key(), record.headers()),
              null);
      return;
    }
    if (endedSources.contains(sourceName)) {
      throw new IllegalStateException("The input of source '%s' has ended".formatted(sourceName));
    }
    decodeAndRoute(getSource(sourceName), record);
    runStages();
    if (restoresAfterEachRecord) {
      restoreCheckpoint(takeCheckpoint());
    }
  }

  /**
   * Ends a source {@linkplain io.keyflow.api.SourceStream#withBoundedInput with bounded input}. A
   * stage whose sources of event time have all ended closes its windows and fires its timers.
   */
  public void endInput(String sourceName) {
    if (!getSource(sourceName).isBounded()) {
      throw new IllegalArgumentException(
          "Source '%s' is unbounded. Call withBoundedInput on it.".formatted(sourceName));
    }
    endedSources.add(sourceName);
    runStages();
  }

  /**
   * Applies the results of the {@code mapAsync} calls that have completed, as every method that
   * sends input or advances time does. Timeouts and backoffs run on the clock of {@link
   * #advanceTime}.
   */
  public void applyCompletedCalls() {
    runStages();
  }

  /**
   * Applies the results of {@code mapAsync} calls until none is running. Use it if other threads
   * complete them.
   *
   * @throws IllegalStateException if calls are still running after {@code timeout} in real time
   */
  public void awaitRunningCalls(Duration timeout) {
    long endNanos = System.nanoTime() + timeout.toNanos();
    runStages();
    while (stages.stream().anyMatch(StageRunner::hasRunningCalls)) {
      try {
        if (!completedCalls.tryAcquire(endNanos - System.nanoTime(), NANOSECONDS)) {
          throw new IllegalStateException("Calls are still running after " + timeout);
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("Interrupted while calls are running", e);
      }
      runStages();
    }
  }

  /** Raises the watermark of every source that has event time to {@code watermarkMillis}. */
  public void advanceWatermark(long watermarkMillis) {
    sourceWatermarks.replaceAll((_, watermark) -> Math.max(watermark, watermarkMillis));
    runStages();
  }

  /**
   * Advances processing time, and the source time on which TTL runs. If {@code duration} is at
   * least its idle timeout, a source {@linkplain EventTime#withIdleAdvance advances its event time}
   * too. The clock stops at each timer, which so finds the state that it would find on a cluster.
   */
  public void advanceTime(Duration duration) {
    if (duration.isNegative()) {
      throw new IllegalArgumentException("duration is " + duration + ", expected at least zero");
    }
    Map<String, EventTime<?>> advancingSources = new HashMap<>();
    for (SourceNode<?> source : graph.sources()) {
      EventTime<?> eventTime = source.eventTime();
      if (eventTime != null && eventTime.advancesWhileIdle()) {
        advancingSources.put(source.name(), eventTime);
      }
    }
    long startMillis = timeMillis;
    long endMillis = timeMillis + duration.toMillis();
    do {
      timeMillis = Math.min(endMillis, findNextTimerMillis(advancingSources.values(), startMillis));
      stages.forEach(stage -> stage.expireKeys(timeMillis - 1));
      advancingSources.forEach(
          (name, eventTime) ->
              sourceWatermarks.computeIfPresent(
                  name,
                  (_, watermark) ->
                      watermark == Long.MIN_VALUE
                              || timeMillis - startMillis
                                  < MILLISECONDS.convert(eventTime.idleTimeout())
                          ? watermark
                          : eventTime.advanceWatermark(watermark, timeMillis, timeMillis)));
      runStagesUntilIdle();
    } while (timeMillis < endMillis);
    throwFirstFailure();
  }

  /**
   * Returns the next time at which a timer can become due, for input that is idle from {@code
   * idleSinceMillis}.
   */
  private long findNextTimerMillis(
      Collection<EventTime<?>> advancingSources, long idleSinceMillis) {
    LongStream.Builder times = LongStream.builder();
    for (StageRunner<?> stage : stages) {
      times.add(stage.getNextProcessingTimerMillis());
      times.add(stage.getNextCallDeadlineMillis());
      for (EventTime<?> eventTime : advancingSources) {
        // A sum that overflows is in the past.
        times.add(idleSinceMillis + MILLISECONDS.convert(eventTime.idleTimeout()));
        times.add(stage.getNextEventTimerMillis() + eventTime.maxDisorder().toMillis() + 1);
      }
    }
    return times.build().filter(millis -> millis > timeMillis).min().orElse(Long.MAX_VALUE);
  }

  /** Returns the {@code value} that a query would receive, or empty if the key is absent. */
  public Optional<String> queryJson(String viewName, String key) {
    return queryJson(viewName, key, Map.of());
  }

  /** Returns the page of a paged view that follows the one with the {@code next_cursor}. */
  public Optional<String> queryJson(String viewName, String key, String cursor) {
    return queryJson(viewName, key, Map.of("cursor", cursor));
  }

  /** Returns the position of the latest record of a source, as a query's {@code after} names it. */
  public String getLastPosition(String sourceName) {
    Long offset = lastOffsetsBySource.get(sourceName);
    if (offset == null) {
      throw new IllegalArgumentException("No record has been sent to the source " + sourceName);
    }
    return new InputPosition(sourceName, "0", offset).toString();
  }

  /**
   * Queries a view with {@code parameters}, which may include a paged view's {@code cursor}, {@code
   * after} and {@code isolation}. A saved read returns the live value, as a worker does once the
   * next checkpoint is saved.
   *
   * @throws IllegalArgumentException with the message that a client gets, if one is invalid
   * @throws IllegalStateException if a worker would wait until its timeout, because the record that
   *     {@code after} names has not been sent or is held
   */
  public Optional<String> queryJson(String viewName, String key, Map<String, String> parameters) {
    for (int stageIndex = 0; stageIndex < stages.size(); stageIndex++) {
      StageRunner<?> stage = stages.get(stageIndex);
      int viewIndex = stage.findViewIndex(viewName);
      if (viewIndex >= 0) {
        var conditions = new ReadConditions(graph, stages, lastOffsetsBySource);
        return stage.readView(
            viewIndex, encodeUtf8(key), conditions.checkAndRemove(stageIndex, parameters));
      }
    }
    throw createUnknownNameError("view", viewName, graph.getViewNames());
  }

  /** Returns all records written to a sink so far, in order. */
  public List<OutputRecord> getOutput(String sinkName) {
    return getBinaryOutput(sinkName).stream()
        .map(
            record ->
                new OutputRecord(sinkName, decodeText(record.key()), decodeText(record.value())))
        .toList();
  }

  /** Like {@link #getOutput}, with each record's exact bytes, timestamp and headers. */
  public List<TopicRecord<byte[], byte[]>> getBinaryOutput(String sinkName) {
    var _ = requireName("sink", sinkName, graph.sinks().stream().map(SinkNode::name).toList());
    return router.getOutputRecords().stream()
        .filter(record -> record.sinkName().equals(sinkName))
        .map(RecordRouter.SinkRecord::record)
        .toList();
  }

  /** Returns the value of one of the job's counters or gauges. */
  public double getMetric(String name) {
    return graph
        .metrics()
        .get(requireName("metric", name, graph.metrics().stream().map(JobMetric::getName).toList()))
        .getValue();
  }

  public List<RejectedRecord> getRejectedRecords() {
    return List.copyOf(router.getRejectedRecords());
  }

  /** Returns the failed event or timer of each held key. A query for such a key throws. */
  public List<HeldEvent> getHeldEvents() {
    return stages.stream()
        .flatMap(stage -> stage.listFailedItems().stream())
        .map(
            item ->
                new HeldEvent(
                    item.stage(), item.key(), item.valueJson(), item.cause(), item.heldCount()))
        .toList();
  }

  /** Retries the held events now. {@link #advanceTime} and a restore retry them too. */
  public void retryHeldEvents() {
    for (StageRunner<?> stage : stages) {
      stage.listFailedItems().forEach(item -> stage.getHeldEvents().retryItem(item.id()));
    }
    runStages();
  }

  /** Rejects the failed event or timer of each held key, and applies those behind it. */
  public void rejectHeldEvents() {
    for (StageRunner<?> stage : stages) {
      stage.listFailedItems().forEach(item -> stage.getHeldEvents().rejectItem(item.id(), false));
    }
    runStages();
  }

  public HarnessCheckpoint takeCheckpoint() {
    return new HarnessCheckpoint(schema, stages, getSourceTimes(), timeMillis, router);
  }

  /**
   * Returns what {@code keyflow deploy --check} reports about the state if this job replaces that
   * of {@code checkpoint}. It changes nothing.
   */
  public JobComparison compareWith(HarnessCheckpoint checkpoint, Removals removals) {
    return JobComparison.compare(
        checkpoint.schema, JobSchema.of(graph), removals, checkpoint.stagesWithHeldEvents);
  }

  /**
   * Returns state, timers, watermarks and output to {@code checkpoint}, which may come from a
   * harness of an earlier version of the job. The clock does not change, and overdue timers fire
   * before further keys expire.
   *
   * @throws IncompatibleSchemaException if the state cannot be converted; nothing has changed then
   */
  public void restoreCheckpoint(HarnessCheckpoint checkpoint) {
    restoreCheckpoint(checkpoint, Removals.NONE);
  }

  /** Like {@link #restoreCheckpoint(HarnessCheckpoint)}, and may drop stages and states. */
  public void restoreCheckpoint(HarnessCheckpoint checkpoint, Removals removals) {
    Set<String> stillEnded =
        graph.sources().stream()
            .filter(source -> source.isBounded() && checkpoint.endedSources.contains(source.name()))
            .map(SourceNode::name)
            .collect(Collectors.toSet());
    new SourceTimes(graph, sourceWatermarks, stillEnded).checkEndedStages(checkpoint.endedStages);
    schema = compareWith(checkpoint, removals).requireSchema();
    endedSources.clear();
    endedSources.addAll(stillEnded);
    List<String> addedStages = schema.listStagesAbsentFrom(checkpoint.schema);
    for (int index = 0; index < stages.size(); index++) {
      StageRunner<?> stage = stages.get(index);
      stage.restoreSnapshot(
          schema.stages().get(index),
          addedStages.contains(stage.getName())
              ? null
              : checkpoint.blocksByStage.get(stage.getName()),
          checkpoint.filledIndexesByStage.getOrDefault(stage.getName(), List.of()));
    }
    sourceWatermarks.replaceAll(
        (name, _) -> checkpoint.sourceWatermarks.getOrDefault(name, Long.MIN_VALUE));
    router.restoreCheckpoint(checkpoint);
    stages.forEach(stage -> stage.expireKeys(Math.min(timeMillis, checkpoint.timeMillis)));
    runStages();
  }

  @Override
  public void close() {
    stages.forEach(StageRunner::close);
  }

  private SourceNode<?> getSource(String name) {
    List<String> sourceNames = graph.sources().stream().map(SourceNode::name).toList();
    return graph.sources().get(requireName("source", name, sourceNames));
  }

  private SourceTimes getSourceTimes() {
    return new SourceTimes(graph, sourceWatermarks, endedSources);
  }

  private <V> void loadEmptyTable(TableNode<V> table) {
    var rows = new TableRows<>(table);
    table.publishRows(rows);
    tables.put(table.getName(), rows);
  }

  private <T> void decodeAndRoute(SourceNode<T> source, TopicRecord<byte[], byte[]> record) {
    byte[] value = record.value();
    long timestamp =
        record.timestamp() == TopicRecord.NO_TIMESTAMP ? timeMillis : record.timestamp();
    var processor =
        new SourceRecordProcessor<T>(
            source,
            maxRecordBytes,
            (event, metadata) -> router.routeEvent(event, source.outputs(), metadata));
    var metadata = new RecordMetadata();
    lastOffsetsBySource.put(source.name(), nextOffset);
    metadata.set(
        Math.min(timestamp, timeMillis), timeMillis, graph.sources().indexOf(source), nextOffset++);
    String rejectionCause;
    try {
      rejectionCause =
          processor.processRecord(
              value,
              0,
              value == null ? 0 : value.length,
              timestamp,
              RecordAttributes.of(record.key(), record.headers()),
              metadata);
    } catch (RuntimeException | Error e) {
      if (source.failurePolicy().equals(FailurePolicy.HOLD)) {
        throw e;
      }
      rejectionCause = e.toString(); // A worker would first use up the policy's retries.
    }
    EventTime<T> eventTime = source.eventTime();
    if (rejectionCause != null) {
      router
          .getRejectedRecords()
          .add(new RejectedRecord(requireNonNullElse(decodeText(value), ""), rejectionCause));
    } else if (eventTime != null && processor.wasEmitted()) {
      long watermark = requireNonNull(sourceWatermarks.get(source.name()));
      sourceWatermarks.put(
          source.name(),
          eventTime.advanceWatermark(watermark, metadata.getTimestamp(), timeMillis));
    }
  }

  /**
   * Runs the stages in topological order, each with the minimum watermark of its upstream sources.
   * It then throws the first failure that has held a key, so that no test overlooks it.
   */
  private void runStages() {
    runStagesUntilIdle();
    throwFirstFailure();
  }

  private void runStagesUntilIdle() {
    var _ = completedCalls.drainPermits();
    Map<Integer, Long> stageWatermarks = new HashMap<>();
    for (SourceNode<?> source : graph.sources()) {
      Long watermark = sourceWatermarks.get(source.name());
      if (watermark != null && endedSources.contains(source.name())) {
        watermark = EventTime.FINAL_WATERMARK;
      }
      propagateWatermark(watermark, source.outputs(), stageWatermarks);
    }
    for (int index = 0; index < stages.size(); index++) {
      long inputWatermark = stageWatermarks.getOrDefault(index, Long.MIN_VALUE);
      OptionalLong endMillis =
          inputWatermark == EventTime.FINAL_WATERMARK
              ? getSourceTimes().findInputEnd(index)
              : OptionalLong.empty();
      stages
          .get(index)
          .runUntilIdle(endMillis.isPresent() ? Long.MIN_VALUE : inputWatermark, timeMillis);
      if (endMillis.isPresent()) {
        stages.get(index).endEventTime(endMillis.getAsLong(), timeMillis);
      }
      long limit =
          Math.min(
              stages.get(index).getHeldEvents().getWatermarkLimit(),
              stages.get(index).hasOpenProcessingWindows()
                  ? endMillis.orElse(Long.MAX_VALUE)
                  : Long.MAX_VALUE);
      propagateWatermark(
          stageWatermarks.computeIfPresent(index, (_, watermark) -> Math.min(watermark, limit)),
          graph.stages().get(index).outputs(),
          stageWatermarks);
    }
    // No key expires before a timer that is due, of its own stage or of an earlier one.
    stages.forEach(stage -> stage.expireKeys(timeMillis));
    for (int index = 0; index < stages.size(); index++) {
      updateIndexes(graph.stages().get(index), stages.get(index));
    }
  }

  /** Applies the removals of a stage's expired keys to its indexes. */
  private void updateIndexes(StageNode<?> primary, StageRunner<?> runner) {
    for (IndexNode<?, ?> index : primary.indexes()) {
      var edge =
          (KeyedEdge<?, ?>) primary.outputs().get(primary.getIndexEdgePosition(index.ordinal()));
      StageRunner<?> generated = stages.get(edge.stageIndex());
      generated.runUntilIdle(Long.MIN_VALUE, timeMillis);
      generated.setIndexReadable(runner.isIndexFilled(index.ordinal()));
    }
  }

  private void throwFirstFailure() {
    KeyedFunctionException failure = router.takeFirstFailure();
    if (failure != null) {
      throw failure;
    }
  }

  private static void propagateWatermark(
      @Nullable Long watermark,
      List<? extends Edge<?, ?>> edges,
      Map<Integer, Long> stageWatermarks) {
    for (Edge<?, ?> edge : edges) {
      if (watermark != null && edge instanceof KeyedEdge<?, ?> keyedEdge) {
        stageWatermarks.merge(keyedEdge.stageIndex(), watermark, Math::min);
      }
    }
  }

  private static @Nullable String decodeText(byte @Nullable [] bytes) {
    return bytes == null ? null : new String(bytes, UTF_8);
  }

  /** Refuses an unpaired surrogate, which {@link String#getBytes} would replace. */
  private static byte[] encodeUtf8(String text) {
    var utf8 = new ByteWriter();
    utf8.writeUtf8(text);
    return utf8.toByteArray();
  }

  /** Returns the index of {@code name} in {@code knownNames}. */
  private static int requireName(String category, String name, List<String> knownNames) {
    if (!knownNames.contains(name)) {
      throw createUnknownNameError(category, name, knownNames);
    }
    return knownNames.indexOf(name);
  }

  private static IllegalArgumentException createUnknownNameError(
      String category, String name, List<String> knownNames) {
    return new IllegalArgumentException(
        "The job has no %s named '%s', expected one of %s".formatted(category, name, knownNames));
  }
}
