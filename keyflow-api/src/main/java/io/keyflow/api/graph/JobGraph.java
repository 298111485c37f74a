package io.keyflow.api.graph;

import io.keyflow.api.metrics.JobMetric;
import io.keyflow.codec.JobRecords;
import java.util.BitSet;
import java.util.List;

/**
 * A job's sources, keyed stages and sinks. Edges refer to stages and sinks by their index in these
 * lists.
 *
 * <p>Invariants: stages are in topological order; names are unique among sources and stages, among
 * sinks and among views.
 */
public record JobGraph(
    List<SourceNode<?>> sources,
    List<StageNode<?>> stages,
    List<SinkNode> sinks,
    List<TableNode<?>> tables,
    List<JobMetric> metrics) {
  public JobGraph {
    sources = List.copyOf(sources);
    stages = List.copyOf(stages);
    sinks = List.copyOf(sinks);
    tables = List.copyOf(tables);
    metrics = List.copyOf(metrics);
  }

  /** Creates a graph without reference tables and metrics. */
  public JobGraph(List<SourceNode<?>> sources, List<StageNode<?>> stages, List<SinkNode> sinks) {
    this(sources, stages, sinks, List.of(), List.of());
  }

  /** Returns the names of all views in stage order. The first is the default view. */
  public List<String> getViewNames() {
    return stages.stream().flatMap(stage -> stage.views().stream()).map(View::name).toList();
  }

  /** Returns the names of the sources whose records can reach the stage with {@code stageIndex}. */
  public List<String> listSourceNames(int stageIndex) {
    return sources.stream()
        .filter(source -> findReachedStages(source.outputs(), new BitSet()).get(stageIndex))
        .map(SourceNode::name)
        .toList();
  }

  /** Returns the sources on which the watermark of the stage with {@code stageIndex} depends. */
  public List<SourceNode<?>> listEventTimeSources(int stageIndex) {
    List<String> names = listSourceNames(stageIndex);
    return sources.stream()
        .filter(source -> source.eventTime() != null && names.contains(source.name()))
        .toList();
  }

  /** Returns whether the output of one stage can reach another. */
  public boolean isUpstream(int stageIndex, int laterStageIndex) {
    return findReachedStages(stages.get(stageIndex).outputs(), new BitSet()).get(laterStageIndex);
  }

  /** Returns the signatures of this process's records whose Jackson creators the codecs ignore. */
  public static List<String> listRecordsWithCreators() {
    return JobRecords.listSignatures();
  }

  private BitSet findReachedStages(List<? extends Edge<?, ?>> edges, BitSet reached) {
    for (Edge<?, ?> edge : edges) {
      if (edge instanceof KeyedEdge<?, ?> keyed && !reached.get(keyed.stageIndex())) {
        reached.set(keyed.stageIndex());
        var _ = findReachedStages(stages.get(keyed.stageIndex()).outputs(), reached);
      }
    }
    return reached;
  }
}
