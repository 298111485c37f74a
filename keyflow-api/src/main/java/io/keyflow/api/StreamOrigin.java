package io.keyflow.api;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.format.SinkFormat;
import io.keyflow.api.function.KeySelector;
import io.keyflow.api.graph.Edge;
import io.keyflow.api.graph.KeyedEdge;
import io.keyflow.api.graph.SinkEdge;
import io.keyflow.api.graph.Transform;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A source or stage that emits {@code I}, and the stateless functions that turn its events into
 * {@code T}.
 *
 * @param outputs the node's mutable list of edges
 * @param sources the node itself, or all sources before it
 */
record StreamOrigin<I, T>(
    List<Edge<I, ?>> outputs,
    Transform<I, T> transform,
    String nodeName,
    List<SourceStream<?>> sources) {
  static <T> List<StreamOrigin<?, T>> ofNode(
      List<Edge<T, ?>> outputs, String nodeName, List<SourceStream<?>> sources) {
    return List.of(new StreamOrigin<T, T>(outputs, Transform.identity(), nodeName, sources));
  }

  <R> StreamOrigin<I, R> appendTransform(Transform<T, R> next) {
    return new StreamOrigin<>(outputs, transform.andThen(next), nodeName, sources);
  }

  void connectToStage(
      KeySelector<T> keySelector,
      BiConsumer<T, ByteWriter> payloadEncoder,
      int stageIndex,
      int inputIndex) {
    outputs.add(new KeyedEdge<>(transform, keySelector, payloadEncoder, stageIndex, inputIndex));
  }

  void connectToSink(SinkFormat<T> format, int sinkIndex) {
    outputs.add(new SinkEdge<>(transform, format, sinkIndex));
  }
}
