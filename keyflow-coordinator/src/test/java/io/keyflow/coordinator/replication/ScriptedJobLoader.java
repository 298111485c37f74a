package io.keyflow.coordinator.replication;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.connector.Source;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.coordinator.config.JobLoader;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.testsupport.connector.SimulatedSource;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.FaultPeriod;

/** Loads a job whose parameters name its one source, stage and sink, whatever its jar contains. */
final class ScriptedJobLoader implements JobLoader {
  int loadedCount;

  private final SimulatedSource source;
  private final EventQueue events;

  ScriptedJobLoader(SimulatedSource source, EventQueue events) {
    this.source = source;
    this.events = events;
  }

  @Override
  public LoadedGraph loadGraph(JobDescriptor job) {
    JobGraph graph =
        JobBuilder.buildGraph(ScriptedJobLoader::defineJob, job.getCode().getParametersMap());
    loadedCount++;
    return new LoadedGraph(graph, () -> loadedCount--);
  }

  @Override
  public Source createSource(String uri) {
    return source.createNodeView(new FaultPeriod(events));
  }

  private static void defineJob(JobBuilder job) {
    Stage<String> stage =
        job.readJson(job.getParameter("source", "input"), String.class)
            .keyBy(String.class, text -> text)
            .process(
                job.getParameter("stage", "first"),
                (String text, KeyedContext<String> context) -> context.emit(text));
    stage.writeJson(job.getParameter("sink", "output"), String.class, text -> text);
    if (job.getParameter("has-index", false, Boolean::parseBoolean)) {
      stage.withIndex("index", Codecs.LONG, Codecs.LONG, _ -> null);
    }
  }
}
