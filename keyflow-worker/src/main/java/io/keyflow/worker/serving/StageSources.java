package io.keyflow.worker.serving;

import io.keyflow.api.graph.Edge;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.KeyedEdge;
import io.keyflow.api.graph.SourceNode;
import java.util.BitSet;
import java.util.List;

/** Finds the sources whose records can reach a stage. */
final class StageSources {
  private StageSources() {}

  static List<String> listSourceNames(JobGraph graph, int stageIndex) {
    return graph.sources().stream()
        .filter(source -> reachesStage(graph, source.outputs(), stageIndex, new BitSet()))
        .map(SourceNode::name)
        .toList();
  }

  private static boolean reachesStage(
      JobGraph graph, List<? extends Edge<?, ?>> edges, int stageIndex, BitSet visitedStages) {
    for (Edge<?, ?> edge : edges) {
      if (edge instanceof KeyedEdge<?, ?> keyed && !visitedStages.get(keyed.stageIndex())) {
        visitedStages.set(keyed.stageIndex());
        if (keyed.stageIndex() == stageIndex
            || reachesStage(
                graph,
                graph.stages().get(keyed.stageIndex()).outputs(),
                stageIndex,
                visitedStages)) {
          return true;
        }
      }
    }
    return false;
  }
}
