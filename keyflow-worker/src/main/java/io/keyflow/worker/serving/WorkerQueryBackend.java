package io.keyflow.worker.serving;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.query.backend.BackendReader;
import io.keyflow.query.backend.QueryBackend;
import io.keyflow.routing.LocationTable;
import io.keyflow.worker.dataflow.Dataflow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Presents a worker's {@link ServingState} and keyed state to its query server. Thread-safe. */
public final class WorkerQueryBackend implements QueryBackend {
  private final JobGraph graph;
  private final Dataflow dataflow;
  private final ServingState serving;

  public WorkerQueryBackend(JobGraph graph, Dataflow dataflow, ServingState serving) {
    this.graph = graph;
    this.dataflow = dataflow;
    this.serving = serving;
  }

  @Override
  public @Nullable LocationTable getLocationTable() {
    return serving.getLocationTable();
  }

  @Override
  public boolean isTableCurrent() {
    return serving.hasRecentLeaderContact();
  }

  @Override
  public boolean isReady() {
    return serving.isReady();
  }

  @Override
  public List<String> getViewNames() {
    return graph.getViewNames();
  }

  @Override
  public BackendReader createReader() {
    return new LeasedStateReader(graph, dataflow, serving);
  }
}
