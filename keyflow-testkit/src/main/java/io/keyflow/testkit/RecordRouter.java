package io.keyflow.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.graph.Edge;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.KeyedEdge;
import io.keyflow.api.graph.SinkEdge;
import io.keyflow.api.graph.StageNode;
import io.keyflow.operators.OperatorOutput;
import io.keyflow.operators.RecordLayout;
import io.keyflow.operators.RecordMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Replaces the shuffle and the sinks: it encodes events into each stage's input batch, and collects
 * the output.
 */
final class RecordRouter {
  /** All keys share one key group, which keeps a checkpoint cheap. */
  static final int KEY_GROUP = 0;

  private final JobGraph graph;
  private final List<ByteWriter> inputBatches;
  private final List<OutputRecord> outputRecords = new ArrayList<>();
  private final List<RejectedRecord> rejectedRecords = new ArrayList<>();

  RecordRouter(JobGraph graph) {
    this.graph = graph;
    this.inputBatches = graph.stages().stream().map(_ -> new ByteWriter()).toList();
  }

  ByteWriter getInputBatch(int stageIndex) {
    return inputBatches.get(stageIndex);
  }

  List<OutputRecord> getOutputRecords() {
    return outputRecords;
  }

  List<RejectedRecord> getRejectedRecords() {
    return rejectedRecords;
  }

  void restoreCheckpoint(HarnessCheckpoint checkpoint) {
    inputBatches.forEach(ByteWriter::reset);
    outputRecords.clear();
    outputRecords.addAll(checkpoint.outputRecords);
    rejectedRecords.clear();
    rejectedRecords.addAll(checkpoint.rejectedRecords);
  }

  <I> void routeEvent(I event, List<Edge<I, ?>> edges, RecordMetadata metadata) {
    edges.forEach(edge -> sendOverEdge(event, edge, metadata));
  }

  <O> OperatorOutput<O> createOutput(StageNode<O> stage) {
    return new OperatorOutput<O>() {
      @Override
      public void emit(O value, RecordMetadata metadata) {
        routeEvent(value, stage.outputs(), metadata);
      }

      @Override
      public void rejectEvent(String key, byte[] eventJson, String cause, RecordMetadata metadata) {
        rejectedRecords.add(new RejectedRecord(new String(eventJson, UTF_8), cause));
      }

      @Override
      public boolean isFull() {
        return false;
      }
    };
  }

  private <I, T> void sendOverEdge(I event, Edge<I, T> edge, RecordMetadata metadata) {
    Consumer<T> destination =
        switch (edge) {
          case KeyedEdge<I, T> keyedEdge -> value -> appendToBatch(value, keyedEdge, metadata);
          case SinkEdge<I, T> sinkEdge -> value -> appendToOutput(value, sinkEdge);
        };
    edge.transform().bind(destination).accept(event);
  }

  private <T> void appendToBatch(T value, KeyedEdge<?, T> edge, RecordMetadata metadata) {
    var record = new ByteWriter();
    record.reserve(RecordLayout.HEADER_BYTES);
    int keyLength = record.writeUtf8(edge.keySelector().getKey(value));
    int payloadOffset = record.getPosition();
    edge.payloadEncoder().accept(value, record);
    RecordLayout.writeHeader(
        record.getArray(),
        0,
        KEY_GROUP,
        edge.inputIndex(),
        keyLength,
        record.getPosition() - payloadOffset,
        metadata);
    inputBatches.get(edge.stageIndex()).writeBytes(record.toByteArray());
  }

  private <T> void appendToOutput(T value, SinkEdge<?, T> edge) {
    var keyOutput = new ByteWriter();
    var valueOutput = new ByteWriter();
    edge.format().encode(value, keyOutput, valueOutput);
    outputRecords.add(
        new OutputRecord(
            graph.sinks().get(edge.sinkIndex()).name(),
            new String(keyOutput.toByteArray(), UTF_8),
            new String(valueOutput.toByteArray(), UTF_8)));
  }
}
