package io.keyflow.coordinator.diagnosis;

import io.keyflow.api.graph.Edge;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.KeyedEdge;
import io.keyflow.api.graph.SinkEdge;
import io.keyflow.api.graph.SinkNode;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.api.graph.StageNode;
import io.keyflow.coordinator.status.OperatorStatus;
import io.keyflow.protocol.OperatorIds;
import io.keyflow.protocol.control.OperatorStatistics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Combines the job's graph with the workers' statistics. */
final class OperatorGraph {
  private OperatorGraph() {}

  /** Returns the sources, the stages and the sinks, in topological order. */
  static List<OperatorStatus> listOperators(
      JobGraph graph, List<WorkerLoad> workers, Map<String, OperatorStatus.Load> sinkLoads) {
    Map<String, OperatorStatus.Load> loads = new HashMap<>();
    for (WorkerLoad worker : workers) {
      for (OperatorStatistics tasks : worker.statistics().getOperatorsList()) {
        loads.merge(tasks.getId(), convertLoad(worker.name(), tasks), OperatorGraph::mergeLoads);
      }
    }
    Map<String, Set<String>> inputsById = new HashMap<>();
    List<OperatorStatus> operators = new ArrayList<>();
    for (SourceNode<?> source : graph.sources()) {
      String id = OperatorIds.getSourceId(source.name());
      operators.add(
          new OperatorStatus(
              id, OperatorStatus.Kind.SOURCE, source.name(), List.of(), loads.get(id)));
      addEdges(graph, id, source.outputs(), inputsById);
    }
    for (StageNode<?> stage : graph.stages()) {
      String id = OperatorIds.getStageId(stage.name());
      List<String> inputs = List.copyOf(inputsById.getOrDefault(id, Set.of()));
      OperatorStatus.Kind kind =
          stage.servedIndex() == null ? OperatorStatus.Kind.STAGE : OperatorStatus.Kind.INDEX;
      operators.add(new OperatorStatus(id, kind, stage.name(), inputs, loads.get(id)));
      addEdges(graph, id, stage.outputs(), inputsById);
    }
    for (SinkNode sink : graph.sinks()) {
      String id = OperatorIds.getSinkId(sink.name());
      List<String> inputs = List.copyOf(inputsById.getOrDefault(id, Set.of()));
      operators.add(
          new OperatorStatus(
              id, OperatorStatus.Kind.SINK, sink.name(), inputs, sinkLoads.get(sink.name())));
    }
    return operators;
  }

  private static void addEdges(
      JobGraph graph,
      String originId,
      List<? extends Edge<?, ?>> edges,
      Map<String, Set<String>> inputsById) {
    for (Edge<?, ?> edge : edges) {
      String targetId =
          switch (edge) {
            case KeyedEdge<?, ?> keyed ->
                OperatorIds.getStageId(graph.stages().get(keyed.stageIndex()).name());
            case SinkEdge<?, ?> sink ->
                OperatorIds.getSinkId(graph.sinks().get(sink.sinkIndex()).name());
          };
      inputsById.computeIfAbsent(targetId, _ -> new LinkedHashSet<>()).add(originId);
    }
  }

  private static OperatorStatus.Load convertLoad(String worker, OperatorStatistics tasks) {
    return new OperatorStatus.Load(
        tasks.getRecordsInPerSecond(),
        tasks.getRecordsOutPerSecond(),
        tasks.getTaskCount(),
        tasks.getBusyRatioSum() / tasks.getTaskCount(),
        tasks.getMaxBusyRatio(),
        worker,
        tasks.getBackpressureRatioSum() / tasks.getTaskCount(),
        tasks.getMaxBackpressureRatio(),
        0);
  }

  private static OperatorStatus.Load mergeLoads(
      OperatorStatus.Load left, OperatorStatus.Load right) {
    int taskCount = left.taskCount() + right.taskCount();
    OperatorStatus.Load busier = right.maxBusyRatio() > left.maxBusyRatio() ? right : left;
    return new OperatorStatus.Load(
        left.recordsInPerSecond() + right.recordsInPerSecond(),
        left.recordsOutPerSecond() + right.recordsOutPerSecond(),
        taskCount,
        (left.busyRatio() * left.taskCount() + right.busyRatio() * right.taskCount()) / taskCount,
        busier.maxBusyRatio(),
        busier.busiestWorker(),
        (left.backpressureRatio() * left.taskCount()
                + right.backpressureRatio() * right.taskCount())
            / taskCount,
        Math.max(left.maxBackpressureRatio(), right.maxBackpressureRatio()),
        0);
  }
}
