package io.keyflow.worker.task.resubmit;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.RecordHeader;
import io.keyflow.api.format.TopicRecord;
import io.keyflow.api.graph.Edge;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.KeyedEdge;
import io.keyflow.api.graph.PartialRejection;
import io.keyflow.api.graph.SinkEdge;
import io.keyflow.api.graph.SinkNode;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.graph.Transform;
import io.keyflow.checkpoint.Resubmissions;
import io.keyflow.operators.call.CallGuard;
import io.keyflow.operators.call.CallTimeoutException;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.operators.record.RecordOrigin;
import io.keyflow.operators.record.ResubmittedOffsets;
import io.keyflow.operators.record.SourceRecordProcessor;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.shuffle.ChannelWriter;
import io.keyflow.worker.task.MovedSplits;
import io.keyflow.worker.task.RejectedRecord;
import io.keyflow.worker.task.TaskEpoch;
import io.keyflow.worker.task.TaskOutput;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends each resubmitted record to where it was rejected: the decoder of its source, one input of
 * its stage, or its sink. So no other stage or sink sees it twice. A record that fails is rejected
 * again.
 *
 * <p>Thread ownership: the resubmission task's thread.
 */
final class ResubmissionRouter {
  private record SourceId(String name) {}

  private record StageInputId(int stageIndex, int inputIndex) {}

  /** Only the edges of {@code target} accept {@code value}. */
  private record Delivery(Object target, Object value) {}

  private record KeyedEvent(String key, ByteWriter payload) {}

  private final ResubmissionTask.Definition definition;
  private final TaskEpoch epoch;
  private final TaskOutput<Delivery> output;
  private final Map<String, SourceRecordProcessor<?>> processorsBySource = new HashMap<>();
  private final RecordMetadata metadata = new RecordMetadata();

  ResubmissionRouter(
      ResubmissionTask.Definition definition,
      TaskEpoch epoch,
      Map<Integer, ChannelWriter> channelsByStage) {
    this(
        definition,
        epoch,
        new TaskOutput<>(createEdges(definition.graph()), channelsByStage, epoch.outputQuota()));
  }

  private ResubmissionRouter(
      ResubmissionTask.Definition definition, TaskEpoch epoch, TaskOutput<Delivery> output) {
    this.definition = definition;
    this.epoch = epoch;
    this.output = output;
  }

  TaskOutput<?> getOutput() {
    return output;
  }

  void routeRecord(ResubmittedRecord record, CallGuard guard) {
    Clock clock = definition.clock();
    metadata.set(
        record.hasTimestampMillis() ? record.getTimestampMillis() : clock.getClusterMillis(),
        epoch.jobClock().convertToJobMillis(clock.getElapsedNanos()),
        epoch.splits().getNumber(getSplit(record)),
        ResubmittedOffsets.addMark(record.getOffset()));
    String cause = null;
    Throwable failure = null;
    output.beginProvisionalOutput();
    try {
      guard.beginCall();
      cause =
          !record.getSink().isEmpty()
              ? sendToSink(record)
              : !record.getStage().isEmpty() ? sendToStage(record) : sendToSource(record);
    } catch (Throwable e) {
      failure = e;
    }
    failure = guard.endCall(failure);
    if (failure != null) {
      output.discardProvisionalOutput();
      rejectRecord(record, "The replay failed: " + failure);
    } else {
      output.commitProvisionalOutput();
      if (cause != null) {
        rejectRecord(record, cause);
      }
    }
  }

  /**
   * Returns the router for the thread that takes over from the abandoned call for {@code record}.
   */
  ResubmissionRouter createSuccessor(ResubmittedRecord record, CallTimeoutException failure) {
    var successor = new ResubmissionRouter(definition, epoch, output.createSuccessor());
    successor.rejectRecord(record, "The replay failed: " + failure);
    return successor;
  }

  private void rejectRecord(ResubmittedRecord record, String cause) {
    output.rejectRecord(new RejectedRecord(Resubmissions.formatFailedRecord(record, cause)));
  }

  private SplitId getSplit(ResubmittedRecord record) {
    return SplitId.newBuilder()
        .setSource(findPresentSource(record))
        .setSplit(record.getPartition())
        .build();
  }

  private @Nullable String sendToSource(ResubmittedRecord record) {
    String sourceName = findPresentSource(record);
    for (SourceNode<?> source : definition.graph().sources()) {
      if (source.name().equals(sourceName)) {
        byte[] value = record.hasValue() ? record.getValue().toByteArray() : null;
        return processorsBySource
            .computeIfAbsent(source.name(), _ -> createProcessor(source))
            .processRecord(
                value,
                0,
                record.getValue().size(),
                metadata.getTimestamp(),
                visitor -> Resubmissions.visitAttributes(record, visitor),
                metadata);
      }
    }
    return "The job has no source '%s'".formatted(record.getSource());
  }

  /** Another source of the same topic has read the record itself. */
  private String findPresentSource(ResubmittedRecord record) {
    return record.getPartitionShared()
        ? record.getSource()
        : MovedSplits.findPresentSource(
            new RecordOrigin(record.getSource(), record.getPartition()),
            epoch.splits(),
            definition.sources());
  }

  private @Nullable String sendToStage(ResubmittedRecord record) {
    int stageIndex =
        definition.graph().stages().stream()
            .map(StageNode::name)
            .toList()
            .indexOf(record.getStage());
    if (stageIndex < 0) {
      return "The job has no stage '%s'".formatted(record.getStage());
    }
    StageNode<?> stage = definition.graph().stages().get(stageIndex);
    if (stage.timerFunction() instanceof PartialRejection function
        && function.mayApplyRejectedEvents()
        && (record.getLate() || !record.hasLate())) {
      return "The event is not replayed, because sliding windows that were open have counted it";
    }
    if (!record.hasTimestampMillis() && definition.hasEventTimeByStage().get(stageIndex)) {
      return "The event is not replayed, because version 0.1.0 did not record its event time";
    }
    if (!record.hasInputIndex() && stage.inputs().size() > 1) {
      return "The event is not replayed, because version 0.1.0 did not record its input";
    }
    String sourceName = findPresentSource(record);
    int inputIndex =
        StoredEvents.findInputIndex(
            stage,
            definition.jobFingerprint(),
            record,
            definition.sources().containsKey(sourceName) ? sourceName : null,
            epoch.splits().isOriginRemoved(sourceName, record.getPartition()));
    ByteWriter payload = StoredEvents.encodePayload(stage.inputs().get(inputIndex).codec(), record);
    output.emitProvisionally(
        new Delivery(
            new StageInputId(stageIndex, inputIndex),
            new KeyedEvent(record.getKey().toStringUtf8(), payload)),
        metadata);
    return null;
  }

  private @Nullable String sendToSink(ResubmittedRecord record) {
    String sinkName = Resubmissions.findPresentSink(record, definition.sinkUris());
    for (SinkNode sink : definition.graph().sinks()) {
      if (sink.name().equals(sinkName)) {
        output.emitProvisionally(new Delivery(sink, record), metadata);
        return null;
      }
    }
    return "The job has no sink '%s'".formatted(record.getSink());
  }

  private <T> SourceRecordProcessor<T> createProcessor(SourceNode<T> source) {
    return new SourceRecordProcessor<>(
        source,
        definition.config().maxRecordSize().toIntBytes(),
        (event, eventMetadata) ->
            output.emitProvisionally(
                new Delivery(new SourceId(source.name()), event), eventMetadata));
  }

  /** Returns the edges of all sources, and a direct edge to each stage input and each sink. */
  private static List<Edge<Delivery, ?>> createEdges(JobGraph graph) {
    List<Edge<Delivery, ?>> edges = new ArrayList<>();
    for (SourceNode<?> source : graph.sources()) {
      source.outputs().forEach(edge -> edges.add(restrictEdge(edge, new SourceId(source.name()))));
    }
    for (int stageIndex = 0; stageIndex < graph.stages().size(); stageIndex++) {
      for (int inputIndex = 0;
          inputIndex < graph.stages().get(stageIndex).inputs().size();
          inputIndex++) {
        edges.add(
            restrictEdge(
                new KeyedEdge<KeyedEvent, KeyedEvent>(
                    downstream -> downstream,
                    KeyedEvent::key,
                    (event, batch) ->
                        batch.writeBytes(
                            event.payload().getArray(), 0, event.payload().getPosition()),
                    stageIndex,
                    inputIndex),
                new StageInputId(stageIndex, inputIndex)));
      }
    }
    for (int sinkIndex = 0; sinkIndex < graph.sinks().size(); sinkIndex++) {
      edges.add(
          restrictEdge(
              new SinkEdge<ResubmittedRecord, TopicRecord<byte[], byte[]>>(
                  downstream -> record -> downstream.accept(convertOutput(record)),
                  Formats.sinkRecords(Formats.bytesEncoder(), Formats.bytesEncoder()),
                  sinkIndex),
              graph.sinks().get(sinkIndex)));
    }
    return edges;
  }

  private static TopicRecord<byte[], byte[]> convertOutput(ResubmittedRecord record) {
    return new TopicRecord<byte[], byte[]>(
        record.hasKey() ? record.getKey().toByteArray() : null,
        record.hasValue() ? record.getValue().toByteArray() : null,
        record.hasTimestampMillis() ? record.getTimestampMillis() : TopicRecord.NO_TIMESTAMP,
        record.getHeadersList().stream()
            .map(
                header ->
                    new RecordHeader(
                        header.getName().toStringUtf8(),
                        header.hasValue() ? header.getValue().toByteArray() : null))
            .toList());
  }

  @SuppressWarnings(
      "unchecked") // The value of a delivery has the type that its target's edges take.
  private static <I, T> Edge<Delivery, T> restrictEdge(Edge<I, T> edge, Object target) {
    Transform<Delivery, T> transform =
        downstream -> {
          Consumer<I> upstream = edge.transform().bind(downstream);
          return delivery -> {
            if (delivery.target().equals(target)) {
              upstream.accept((I) delivery.value());
            }
          };
        };
    return edge.withTransform(transform);
  }
}
