package io.keyflow.worker.task;

import io.keyflow.api.connector.Source;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.TableNode;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A loaded job, bound to its connectors.
 *
 * @param sources the connectors of the sources and the reference tables, by name
 * @param sinkUris by name, for the sinks for which the job supplies no connector
 * @param classLoader the context class loader of each thread that runs the job's code
 * @param unloader runs once, on a thread that may block, when the job's last task has ended
 */
public record WorkerJob(
    JobGraph graph,
    String fingerprint,
    Map<String, Source> sources,
    Map<String, String> sinkUris,
    ClassLoader classLoader,
    Runnable unloader) {
  /**
   * Returns a result that completes once each reference table has been loaded, or has failed to
   * load.
   */
  public CompletableFuture<?> getFirstTableLoad() {
    return CompletableFuture.allOf(
        graph.tables().stream().map(TableNode::getFirstLoad).toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Returns this job with its stages in the order of {@code schema} (J4).
   *
   * @throws IllegalArgumentException if the schema is that of another graph
   */
  public WorkerJob withStageOrder(JobSchema schema) {
    return new WorkerJob(
        StageOrder.sortStages(graph, schema.stages().stream().map(StageSchema::name).toList()),
        fingerprint,
        sources,
        sinkUris,
        classLoader,
        unloader);
  }

  /** Creates a job whose classes are on the class path. */
  public WorkerJob(JobGraph graph, String fingerprint, Map<String, Source> sources) {
    this(graph, fingerprint, sources, Map.of(), ClassLoader.getSystemClassLoader(), () -> {});
  }
}
