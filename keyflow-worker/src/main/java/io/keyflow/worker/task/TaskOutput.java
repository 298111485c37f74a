package io.keyflow.worker.task;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.graph.Edge;
import io.keyflow.api.graph.IndexNode;
import io.keyflow.api.graph.KeyedEdge;
import io.keyflow.api.graph.SinkEdge;
import io.keyflow.operators.record.KeyedEdgeWriter;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.operators.record.SinkEdgeWriter;
import io.keyflow.operators.record.UnroutableEventException;
import io.keyflow.routing.KeyGroups;
import io.keyflow.worker.shuffle.Barrier;
import io.keyflow.worker.shuffle.ChannelWriter;
import io.keyflow.worker.shuffle.PauseRequest;
import io.keyflow.worker.shuffle.Progress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The outgoing edges of one task in one attempt, with their fused functions.
 *
 * <p>Thread ownership: the task's thread.
 */
public final class TaskOutput<T> {
  private final List<Edge<T, ?>> edges;
  private final Map<Integer, ChannelWriter> channelsByStage;
  private final List<Consumer<T>> edgeWriters = new ArrayList<>();
  private final Map<Integer, KeyedEdgeWriter<?>> keyedWritersByStage = new TreeMap<>();
  private final ChannelWriter[] channels;
  private final SinkBuffer[] sinks;
  private final SinkBuffer rejectedRecords;
  private final OutputQuota quota;
  private final ByteWriter[] openBatches;
  private final int[] committedPositions;
  private final int[] batchPositions;
  private boolean hasProvisionalOutput;
  private int provisionalRejectionCount;
  private long writtenRecordCount;
  private RecordMetadata metadata = new RecordMetadata();

  public TaskOutput(
      List<Edge<T, ?>> edges, Map<Integer, ChannelWriter> channelsByStage, OutputQuota quota) {
    this.edges = edges;
    this.channelsByStage = new TreeMap<>(channelsByStage);
    this.quota = quota;
    channels = this.channelsByStage.values().toArray(ChannelWriter[]::new);
    openBatches = Arrays.stream(channels).map(ChannelWriter::getBuffer).toArray(ByteWriter[]::new);
    committedPositions = new int[channels.length];
    Map<Integer, SinkBuffer> sinksByIndex = new TreeMap<>();
    for (Edge<T, ?> edge : edges) {
      edgeWriters.add(
          switch (edge) {
            case KeyedEdge<T, ?> keyed ->
                bindKeyedEdge(keyed, requireNonNull(channelsByStage.get(keyed.stageIndex())));
            case SinkEdge<T, ?> sink ->
                bindSinkEdge(
                    sink,
                    sinksByIndex.computeIfAbsent(
                        sink.sinkIndex(), index -> new SinkBuffer(index, quota)));
          });
    }
    sinks = sinksByIndex.values().toArray(SinkBuffer[]::new);
    rejectedRecords = new SinkBuffer(OutputBlock.REJECTED_RECORDS, quota);
    batchPositions = new int[channels.length];
  }

  /**
   * Passes an event to every edge. If it throws, no result of the event is sent.
   *
   * @throws UnroutableEventException if a result cannot be sent
   */
  void emitEvent(T event, RecordMetadata eventMetadata) {
    beginProvisionalOutput();
    try {
      emitProvisionally(event, eventMetadata);
    } finally {
      commitProvisionalOutput();
    }
  }

  /**
   * Starts output that is kept or removed as a whole. Until then, it changes only buffers that
   * {@link #createSuccessor} does not share.
   */
  @SuppressWarnings("ReferenceEquality")
  public void beginProvisionalOutput() {
    for (int i = 0; i < channels.length; i++) {
      ByteWriter batch = channels[i].getBuffer();
      if (openBatches[i] != batch) {
        openBatches[i] = batch;
      }
      committedPositions[i] = batch.getPosition();
    }
    hasProvisionalOutput = true;
  }

  /** Like {@link #emitEvent}, as part of the provisional output. */
  public void emitProvisionally(T event, RecordMetadata eventMetadata) {
    metadata = eventMetadata;
    for (int i = 0; i < channels.length; i++) {
      batchPositions[i] = openBatches[i].getPosition();
    }
    for (SinkBuffer sink : sinks) {
      sink.markRecords();
    }
    try {
      for (int i = 0; i < edgeWriters.size(); i++) {
        edgeWriters.get(i).accept(event);
      }
    } catch (Throwable e) {
      discardEvent();
      throw e;
    }
  }

  /** Sends an update on the edge of an index alone, as part of the provisional output. */
  @SuppressWarnings("unchecked")
  public void emitIndexUpdate(
      int edgePosition, IndexNode.Update update, RecordMetadata eventMetadata) {
    metadata = eventMetadata;
    int stageIndex = ((KeyedEdge<?, ?>) edges.get(edgePosition)).stageIndex();
    ((KeyedEdgeWriter<IndexNode.Update>) requireNonNull(keyedWritersByStage.get(stageIndex)))
        .accept(update);
    writtenRecordCount++;
  }

  public void rejectProvisionally(RejectedRecord record) {
    ByteWriter json = record.finishJson();
    rejectedRecords.markRecords();
    try {
      rejectedRecords.appendRecord(null, 0, json.getArray(), json.getPosition());
    } catch (Throwable e) {
      rejectedRecords.resetToMark();
      throw e;
    }
    provisionalRejectionCount++;
  }

  public boolean hasProvisionalRecords() {
    for (int i = 0; i < channels.length; i++) {
      if (openBatches[i].getPosition() > committedPositions[i]) {
        return true;
      }
    }
    return Arrays.stream(sinks).anyMatch(SinkBuffer::hasUncommittedRecords);
  }

  public void commitProvisionalOutput() {
    hasProvisionalOutput = false;
    for (ChannelWriter channel : channels) {
      channel.flushIfFull();
    }
    for (SinkBuffer sink : sinks) {
      sink.commitRecords();
    }
    for (; provisionalRejectionCount > 0; provisionalRejectionCount--) {
      rejectedRecords.commitRecords();
      quota.countRejectedRecord();
    }
  }

  public void discardProvisionalOutput() {
    hasProvisionalOutput = false;
    for (int i = 0; i < channels.length; i++) {
      channels[i].replaceBuffer(committedPositions[i]); // Frees a buffer that the call enlarged.
    }
    for (SinkBuffer sink : sinks) {
      sink.discardRecords();
    }
    rejectedRecords.discardRecords();
    provisionalRejectionCount = 0;
  }

  /**
   * Returns an output that continues after the committed records, for the thread that takes over
   * from an abandoned call. That call must check its guard after {@link #beginProvisionalOutput}.
   */
  public TaskOutput<T> createSuccessor() {
    boolean wasProvisional = hasProvisionalOutput;
    for (int i = 0; i < channels.length; i++) {
      channels[i].replaceBuffer(
          wasProvisional ? committedPositions[i] : channels[i].getBuffer().getPosition());
    }
    var successor = new TaskOutput<>(edges, channelsByStage, quota);
    for (int i = 0; i < sinks.length; i++) {
      successor.sinks[i].adoptCommittedRecords(sinks[i]);
    }
    successor.rejectedRecords.adoptCommittedRecords(rejectedRecords);
    return successor;
  }

  /**
   * Returns an output with the same edges, which holds its records until they are appended here.
   * They count for the quota only then, so it can be dropped at any time.
   */
  public TaskOutput<T> createStagedOutput() {
    Map<Integer, ChannelWriter> stagedChannels = new TreeMap<>();
    channelsByStage.forEach(
        (stageIndex, channel) -> stagedChannels.put(stageIndex, channel.createStagedWriter()));
    return new TaskOutput<>(edges, stagedChannels, new OutputQuota(Long.MAX_VALUE));
  }

  public void appendStagedOutput(TaskOutput<T> staged) {
    for (int i = 0; i < channels.length; i++) {
      channels[i].appendStagedRecords(staged.channels[i]);
    }
    for (int i = 0; i < sinks.length; i++) {
      sinks[i].appendStagedRecords(staged.sinks[i]);
    }
    rejectedRecords.appendStagedRecords(staged.rejectedRecords);
    writtenRecordCount += staged.takeWrittenRecordCount();
  }

  /** Returns the number of records written to stages and sinks since the previous call. */
  public long takeWrittenRecordCount() {
    long count = writtenRecordCount;
    writtenRecordCount = 0;
    return count;
  }

  /** Returns whether a record has gone to a sink, or has been rejected, since the last barrier. */
  public boolean hasSinkRecords() {
    for (SinkBuffer sink : sinks) {
      if (!sink.isEmpty()) {
        return true;
      }
    }
    return !rejectedRecords.isEmpty();
  }

  public void rejectRecord(RejectedRecord record) {
    rejectProvisionally(record);
    commitProvisionalOutput();
  }

  /**
   * Returns whether every channel has credit. If not, new credit wakes up the task. After an
   * overrun of the quota, there is none for the rest of the attempt.
   */
  public boolean hasCredit() {
    for (ChannelWriter channel : channels) {
      if (!channel.hasCredit()) {
        return false;
      }
    }
    return !quota.isOverrun();
  }

  /** Returns the size of all that was written here, to channels and to sinks. */
  public long sumWrittenBytes() {
    long totalBytes = sumSinkBytes();
    for (ChannelWriter channel : channels) {
      totalBytes += channel.getWrittenBytes();
    }
    return totalBytes;
  }

  /** Returns the size of all sink records and rejected records that were committed here. */
  public long sumSinkBytes() {
    long totalBytes = rejectedRecords.getTotalBytes();
    for (SinkBuffer sink : sinks) {
      totalBytes += sink.getTotalBytes();
    }
    return totalBytes;
  }

  /** Returns whether this worker or any worker downstream needs the sources to pause. */
  public boolean isQuotaExhausted() {
    return getPauseRequest().includesRequest(PauseRequest.SOURCES);
  }

  /** Returns what this worker's {@link OutputQuota} and the tasks downstream require. */
  public PauseRequest getPauseRequest() {
    PauseRequest request = quota.isExhausted() ? PauseRequest.RETRIES : PauseRequest.NONE;
    for (ChannelWriter channel : channels) {
      request = request.mergeWith(channel.getPauseRequest());
    }
    return request;
  }

  /** Returns whether a read downstream needs {@link Progress#offsets} (Q5). */
  public boolean areOffsetsRequested() {
    for (ChannelWriter channel : channels) {
      if (channel.areOffsetsRequested()) {
        return true;
      }
    }
    return false;
  }

  public void flush() {
    for (ChannelWriter channel : channels) {
      channel.flush();
    }
  }

  public void writeProgress(Progress progress) {
    for (ChannelWriter channel : channels) {
      channel.writeProgress(progress);
    }
  }

  /** Sends a barrier on every channel, and returns the sink records since the previous one. */
  public List<OutputBlock> writeBarrier(Barrier barrier) {
    for (ChannelWriter channel : channels) {
      channel.writeBarrier(barrier);
    }
    List<OutputBlock> blocks = new ArrayList<>();
    rejectedRecords.drainBlocksTo(blocks);
    for (SinkBuffer sink : sinks) {
      sink.drainBlocksTo(blocks);
    }
    return blocks;
  }

  private void discardEvent() {
    for (int i = 0; i < channels.length; i++) {
      openBatches[i].setPosition(batchPositions[i]);
    }
    for (SinkBuffer sink : sinks) {
      sink.resetToMark();
    }
  }

  private <R> Consumer<T> bindKeyedEdge(KeyedEdge<T, R> edge, ChannelWriter channel) {
    int index = List.of(channels).indexOf(channel);
    var writer =
        new KeyedEdgeWriter<>(
            edge, () -> openBatches[index], () -> metadata, KeyGroups::getKeyGroup);
    keyedWritersByStage.put(edge.stageIndex(), writer);
    return edge.transform()
        .bind(
            event -> {
              writer.accept(event);
              writtenRecordCount++;
            });
  }

  private <R> Consumer<T> bindSinkEdge(SinkEdge<T, R> edge, SinkBuffer sink) {
    var writer = new SinkEdgeWriter<>(edge.format(), sink::appendRecord);
    return edge.transform()
        .bind(
            event -> {
              writer.accept(event);
              writtenRecordCount++;
            });
  }
}
