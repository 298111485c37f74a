package io.keyflow.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.format.TopicRecord;
import io.keyflow.api.graph.Edge;
import io.keyflow.api.graph.IndexNode;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.KeyedEdge;
import io.keyflow.api.graph.SinkEdge;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.record.KeyedEdgeWriter;
import io.keyflow.operators.record.KeyedFunctionException;
import io.keyflow.operators.record.OperatorOutput;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.operators.record.RecordOrigin;
import io.keyflow.operators.record.RejectedEvent;
import io.keyflow.operators.record.SinkEdgeWriter;
import io.keyflow.operators.record.UnroutableEventException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the shuffle and the sinks: it encodes events into each stage's input batch, and collects
 * the output.
 */
final class RecordRouter {
  /** All keys share one key group, which keeps a checkpoint cheap. */
  static final int KEY_GROUP = 0;

  record SinkRecord(String sinkName, TopicRecord<byte[], byte[]> record) {}

  private final JobGraph graph;
  private final List<ByteWriter> inputBatches;
  private final List<SinkRecord> outputRecords = new ArrayList<>();
  private final List<RejectedRecord> rejectedRecords = new ArrayList<>();
  private @Nullable KeyedFunctionException firstFailure;

  RecordRouter(JobGraph graph) {
    this.graph = graph;
    this.inputBatches = graph.stages().stream().map(_ -> new ByteWriter()).toList();
  }

  ByteWriter getInputBatch(int stageIndex) {
    return inputBatches.get(stageIndex);
  }

  List<SinkRecord> getOutputRecords() {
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

  /** Passes an event to every edge. If it throws, no result of the event remains. */
  <I> void routeEvent(I event, List<Edge<I, ?>> edges, RecordMetadata metadata) {
    Runnable undo = markOutput();
    try {
      edges.forEach(edge -> sendOverEdge(event, edge, metadata));
    } catch (Throwable e) {
      undo.run();
      throw e;
    }
  }

  <O> OperatorOutput<O> createOutput(StageNode<O> stage) {
    return new OperatorOutput<O>() {
      private Runnable undo = () -> {};

      @Override
      public void beginOutput() {
        undo = markOutput();
      }

      @Override
      public void commitOutput() {}

      @Override
      public void discardOutput() {
        undo.run();
      }

      @Override
      public void reportFailure(KeyedFunctionException failure) {
        if (firstFailure == null && !stage.failurePolicy().rejectsAfter(1)) {
          firstFailure = failure;
        }
      }

      @Override
      public void rejectTimer(String key, TimeDomain domain, long timestamp, String cause) {
        rejectedRecords.add(
            new RejectedRecord(OperatorOutput.describeTimer(domain, timestamp), cause));
      }

      @Override
      public void emit(O value, RecordMetadata metadata) {
        try {
          routeEvent(value, stage.outputs(), metadata);
        } catch (UnroutableEventException | DecodeException e) {
          rejectedRecords.add(
              new RejectedRecord(
                  UnroutableEventException.describeEvent(value, e),
                  String.valueOf(e.getMessage())));
        }
      }

      @Override
      @SuppressWarnings("unchecked")
      public void emitIndexUpdate(
          int edgePosition, IndexNode.Update update, RecordMetadata metadata) {
        createKeyedWriter(
                (KeyedEdge<O, IndexNode.Update>) stage.outputs().get(edgePosition), metadata)
            .accept(update);
      }

      @Override
      public void rejectEvent(
          String key, RejectedEvent event, String cause, RecordMetadata metadata) {
        rejectedRecords.add(new RejectedRecord(new String(event.json(), UTF_8), cause));
      }

      @Override
      public @Nullable RecordOrigin findOrigin(int split) {
        return split == RecordLayout.NO_SPLIT
            ? null
            : new RecordOrigin(graph.sources().get(split).name(), "0");
      }

      @Override
      public int findSplit(RecordOrigin origin) {
        return IntStream.range(0, graph.sources().size())
            .filter(split -> origin.equals(findOrigin(split)))
            .findFirst()
            .orElse(RecordLayout.NO_SPLIT);
      }

      @Override
      public boolean isFull() {
        return false;
      }
    };
  }

  /** Returns the first failure that has held a key since the previous call, if any. */
  @Nullable KeyedFunctionException takeFirstFailure() {
    KeyedFunctionException failure = firstFailure;
    firstFailure = null;
    return failure;
  }

  /** Returns an action that removes all that is routed or rejected from now on. */
  private Runnable markOutput() {
    int[] batchPositions = inputBatches.stream().mapToInt(ByteWriter::getPosition).toArray();
    int outputCount = outputRecords.size();
    int rejectedCount = rejectedRecords.size();
    return () -> {
      for (int index = 0; index < batchPositions.length; index++) {
        inputBatches.get(index).setPosition(batchPositions[index]);
      }
      outputRecords.subList(outputCount, outputRecords.size()).clear();
      rejectedRecords.subList(rejectedCount, rejectedRecords.size()).clear();
    };
  }

  private <I, T> void sendOverEdge(I event, Edge<I, T> edge, RecordMetadata metadata) {
    Consumer<T> destination =
        switch (edge) {
          case KeyedEdge<I, T> keyedEdge -> createKeyedWriter(keyedEdge, metadata);
          case SinkEdge<I, T> sinkEdge -> createSinkWriter(sinkEdge);
        };
    edge.transform().bind(destination).accept(event);
  }

  private <T> Consumer<T> createKeyedWriter(KeyedEdge<?, T> edge, RecordMetadata metadata) {
    return new KeyedEdgeWriter<>(
        edge, () -> inputBatches.get(edge.stageIndex()), () -> metadata, (_, _, _) -> KEY_GROUP);
  }

  private <T> Consumer<T> createSinkWriter(SinkEdge<?, T> edge) {
    String sinkName = graph.sinks().get(edge.sinkIndex()).name();
    return new SinkEdgeWriter<>(
        edge.format(),
        (key, keyLength, value, valueLength, timestamp, headers) ->
            outputRecords.add(
                new SinkRecord(
                    sinkName,
                    new TopicRecord<byte[], byte[]>(
                        copyBytes(key, keyLength),
                        copyBytes(value, valueLength),
                        timestamp,
                        headers))));
  }

  private static byte @Nullable [] copyBytes(byte @Nullable [] array, int length) {
    return array == null ? null : Arrays.copyOf(array, length);
  }
}
