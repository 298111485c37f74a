package io.keyflow.worker.task;

import io.keyflow.api.graph.Edge;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.KeyedEdge;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.api.graph.StageNode;
import java.util.List;
import java.util.Set;

/**
 * Gives the stages of a graph the order that the log records. Workers address stages by index, and
 * a job that iterates over a hash set declares them in another order in each process (J4).
 */
final class StageOrder {
  private static final int NO_STAGE = -1;

  private final List<String> declaredNames;
  private final List<String> loggedNames;

  private StageOrder(List<String> declaredNames, List<String> loggedNames) {
    this.declaredNames = declaredNames;
    this.loggedNames = loggedNames;
  }

  /**
   * Returns {@code graph} itself if it has the order of {@code loggedNames}.
   *
   * @throws IllegalArgumentException if the graph has other stages, or an edge against that order
   */
  static JobGraph sortStages(JobGraph graph, List<String> loggedNames) {
    List<String> declaredNames = graph.stages().stream().map(StageNode::name).toList();
    if (declaredNames.equals(loggedNames)) {
      return graph;
    }
    var order = new StageOrder(declaredNames, loggedNames);
    if (!Set.copyOf(declaredNames).equals(Set.copyOf(loggedNames))) {
      throw order.describeMismatch();
    }
    return new JobGraph(
        graph.sources().stream().<SourceNode<?>>map(order::mapSource).toList(),
        loggedNames.stream()
            .<StageNode<?>>map(
                name -> order.mapStage(graph.stages().get(declaredNames.indexOf(name))))
            .toList(),
        graph.sinks(),
        graph.tables(),
        graph.metrics());
  }

  private <T> SourceNode<T> mapSource(SourceNode<T> source) {
    return new SourceNode<>(
        source.name(),
        source.format(),
        source.eventTime(),
        source.connector(),
        source.failurePolicy(),
        mapEdges(source.outputs(), NO_STAGE),
        source.startingOffsets(),
        source.isBounded());
  }

  private <O> StageNode<O> mapStage(StageNode<O> stage) {
    return new StageNode<>(
        stage.name(),
        stage.inputs(),
        stage.timerFunction(),
        stage.states(),
        stage.views(),
        stage.timeToLive(),
        stage.failurePolicy(),
        mapEdges(stage.outputs(), loggedNames.indexOf(stage.name())),
        stage.indexes(),
        stage.servedIndex());
  }

  private <I> List<Edge<I, ?>> mapEdges(List<Edge<I, ?>> edges, int originIndex) {
    return edges.stream()
        .<Edge<I, ?>>map(
            edge -> edge instanceof KeyedEdge<I, ?> keyed ? mapEdge(keyed, originIndex) : edge)
        .toList();
  }

  private <I, T> KeyedEdge<I, T> mapEdge(KeyedEdge<I, T> edge, int originIndex) {
    int stageIndex = loggedNames.indexOf(declaredNames.get(edge.stageIndex()));
    if (stageIndex <= originIndex) {
      throw describeMismatch();
    }
    return new KeyedEdge<>(
        edge.transform(), edge.keySelector(), edge.payloadEncoder(), stageIndex, edge.inputIndex());
  }

  private IllegalArgumentException describeMismatch() {
    return new IllegalArgumentException(
        "The job's graph differs between processes: this one has the stages %s, and the leader's had %s. Job.define must declare the same stages and connections in every process."
            .formatted(declaredNames, loggedNames));
  }
}
