package io.keyflow.coordinator.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.connector.Sink;
import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.SinkNode;
import io.keyflow.protocol.manifest.JobCode;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.ownership.ClusterLocation;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoadedJobsTest {
  private final ClassLoader jobClassLoader = new URLClassLoader(new URL[0]);

  /** For each call of a publisher, its job and whether that job's loader was the context's. */
  private final List<String> calls = new ArrayList<>();

  private Source boundSource;

  private final LoadedJobs jobs =
      new LoadedJobs(
          new JobDeployment(
              new JobGraph(List.of(), List.of(), List.of()),
              "configured",
              Map.of(),
              SinkBindings.bindConnectors(Map.of()),
              new SimulatedStore(),
              ClusterLocation.getDefaultInstance()),
          new JobLoader() {
            @Override
            public LoadedGraph loadGraph(JobDescriptor job) {
              return new LoadedGraph(createGraph(job), jobClassLoader, () -> {});
            }

            @Override
            public Source createSource(String uri) {
              return boundSource;
            }
          });

  @Test
  void publishesEarlierOutputWithTheRunningJobsConnector() throws IOException {
    publishOutput(describeJob("old", "alerts"), describeJob("new", "alerts"));

    assertThat(calls).containsExactly("new in its context");
  }

  @Test
  @ExpectedFailure(bug = "220", message = "the context class loader of a bound source")
  void opensABoundSourceWithTheJobsClassLoader() throws IOException {
    List<ClassLoader> contextLoaders = new ArrayList<>();
    boundSource =
        (Source)
            Proxy.newProxyInstance(
                Source.class.getClassLoader(),
                new Class<?>[] {Source.class},
                (_, _, _) -> {
                  contextLoaders.add(Thread.currentThread().getContextClassLoader());
                  return null;
                });
    var job = describeJob("new", "alerts").toBuilder();
    job.getCodeBuilder().putSourceUris("events", "kafka:events");

    var _ = jobs.loadJob(job.build()).sources().get("events").createEnumerator();

    assertThat(contextLoaders)
        .as("the context class loader of a bound source")
        .containsOnly(jobClassLoader);
  }

  @Test
  void publishesTheOutputOfARemovedSinkWithTheConnectorOfItsJob() throws IOException {
    publishOutput(describeJob("old", "alerts"), describeJob("new", "other"));

    assertThat(calls).containsExactly("old in its context");
  }

  private void publishOutput(JobDescriptor writer, JobDescriptor running) throws IOException {
    Manifest manifest = Manifest.newBuilder().setJob(writer).build();
    SinkLookup lookup = jobs.createSinkLookup(() -> running);
    Sink sink = lookup.findSink(manifest, "alerts").orElseThrow();
    assertThat(lookup.findSink(manifest, "alerts"))
        .as("an open publisher is reused")
        .contains(sink);
    sink.createPublisher("cluster", "alerts").publish(1, _ -> {});
    assertThat(Thread.currentThread().getContextClassLoader()).isNotSameAs(jobClassLoader);
  }

  private static JobDescriptor describeJob(String name, String sinkName) {
    return JobDescriptor.newBuilder()
        .setFingerprint(name)
        .setCode(JobCode.newBuilder().setJarName(name).putParameters("sink", sinkName))
        .build();
  }

  private JobGraph createGraph(JobDescriptor job) {
    Sink sink =
        (_, _) ->
            (_, _) -> {
              boolean isInContext =
                  jobClassLoader.equals(Thread.currentThread().getContextClassLoader());
              calls.add(job.getFingerprint() + (isInContext ? " in its context" : ""));
            };
    return new JobGraph(
        job.getCode().getSourceUrisCount() == 0
            ? List.of()
            : JobBuilder.buildGraph(
                    builder ->
                        builder
                            .readJson("events", String.class)
                            .keyBy(String.class, key -> key)
                            .process("keys", (_, _) -> {}))
                .sources(),
        List.of(),
        List.of(new SinkNode(job.getCode().getParametersOrThrow("sink"), sink)));
  }
}
