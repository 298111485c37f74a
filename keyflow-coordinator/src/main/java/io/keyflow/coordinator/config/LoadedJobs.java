package io.keyflow.coordinator.config;

import static java.util.Objects.requireNonNullElse;

import io.keyflow.api.connector.Sink;
import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.SinkNode;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.protocol.manifest.JobCode;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.RetiredJob;
import io.keyflow.runtime.Failures;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The jobs that one coordinator has loaded: that of its configuration, and deployed ones. A job in
 * the log that has no code stands for the configured one.
 *
 * <p>Thread ownership: thread-safe. It outlives terms. Only the methods that declare {@link
 * IOException} block.
 */
public final class LoadedJobs {
  /** Ends when it is closed, which may be repeated. */
  public interface Pin extends AutoCloseable {
    @Override
    void close();
  }

  private record Entry(JobDeployment job, Runnable unloadAction) {}

  private record LoadFailure(String fingerprint, String cause) {}

  private final JobDeployment configuredJob;
  private final JobLoader loader;
  private final Map<String, Entry> entriesByJarName = new ConcurrentHashMap<>();
  private final Set<String> pinnedJarNames = ConcurrentHashMap.newKeySet();
  private volatile @Nullable LoadFailure latestFailure;

  public LoadedJobs(JobDeployment configuredJob, JobLoader loader) {
    this.configuredJob = configuredJob;
    this.loader = loader;
  }

  public LoadedJobs(JobDeployment configuredJob) {
    this(configuredJob, JobLoader.NONE);
  }

  public JobDeployment getConfiguredJob() {
    return configuredJob;
  }

  /** Returns empty while a deployed job is not loaded. */
  public Optional<JobDeployment> findJob(JobDescriptor job) {
    return job.hasCode()
        ? Optional.ofNullable(entriesByJarName.get(job.getCode().getJarName())).map(Entry::job)
        : Optional.of(configuredJob);
  }

  public JobDeployment loadJob(JobDescriptor job) throws IOException {
    Optional<JobDeployment> loaded = findJob(job);
    try {
      return loaded.isPresent() ? loaded.get() : addJob(job, _ -> job.getCode());
    } catch (IOException | RuntimeException e) {
      latestFailure = new LoadFailure(job.getFingerprint(), Failures.describeFailure(e));
      throw e;
    }
  }

  /** Describes why the job is not loaded, if loading it has failed. */
  public Optional<String> findLoadFailure(JobDescriptor job) {
    return Optional.ofNullable(latestFailure)
        .filter(failure -> failure.fingerprint().equals(job.getFingerprint()))
        .filter(_ -> findJob(job).isEmpty())
        .map(LoadFailure::cause);
  }

  /** Loads a job that has never run. {@code binder} returns its code with the URIs of its graph. */
  public JobDeployment loadCandidate(JobDescriptor job, Function<JobGraph, JobCode> binder)
      throws IOException {
    loader.testDefinition(job.getCode());
    return addJob(job, binder);
  }

  /** Creates the connector of a reference table, which no loaded job has. */
  public Source createSource(String uri) {
    return loader.createSource(uri);
  }

  private JobDeployment addJob(JobDescriptor job, Function<JobGraph, JobCode> binder)
      throws IOException {
    JobLoader.LoadedGraph loaded = loader.loadGraph(job);
    boolean isAdded = false;
    try {
      JobCode code = binder.apply(loaded.graph());
      var entry = new Entry(bindJob(loaded, job.getFingerprint(), code), loaded.unloadAction());
      Entry earlier = entriesByJarName.putIfAbsent(code.getJarName(), entry);
      isAdded = earlier == null;
      return requireNonNullElse(earlier, entry).job();
    } finally {
      if (!isAdded) {
        loaded.unloadAction().run();
      }
    }
  }

  /** Keeps a jar that the log does not name yet, both loaded and in the store. */
  public Pin pinJar(String jarName) {
    if (!jarName.isEmpty()) {
      pinnedJarNames.add(jarName);
    }
    return () -> pinnedJarNames.remove(jarName);
  }

  /** Returns the names of the jars that are pinned, or that the job or a checkpoint can need. */
  public Set<String> listUsedJars(Supplier<ClusterMetadata> metadataSupplier) {
    // A jar is unpinned only after the log names it, so the pins are read first.
    Set<String> names = new HashSet<>(pinnedJarNames);
    ClusterMetadata metadata = metadataSupplier.get();
    if (metadata.getJob().hasCode()) {
      names.add(metadata.getJob().getCode().getJarName());
    }
    metadata.getRetiredJobsList().forEach(retired -> names.add(retired.getJarName()));
    return names;
  }

  /**
   * Removes the jobs that are no longer needed, and unloads them on {@code executor}. Of an earlier
   * job, only its own connectors can still be in use.
   */
  public void unloadUnusedJobs(Supplier<ClusterMetadata> metadataSupplier, Executor executor) {
    Set<String> unusedNames = new TreeSet<>(entriesByJarName.keySet());
    unusedNames.removeAll(pinnedJarNames);
    ClusterMetadata metadata = metadataSupplier.get();
    unusedNames.remove(metadata.getJob().getCode().getJarName());
    for (RetiredJob retired : metadata.getRetiredJobsList()) {
      Entry entry = entriesByJarName.get(retired.getJarName());
      if (entry != null && hasOwnConnector(entry.job().graph())) {
        unusedNames.remove(retired.getJarName());
      }
    }
    for (String name : unusedNames) {
      Optional.ofNullable(entriesByJarName.remove(name))
          .ifPresent(entry -> executor.execute(entry.unloadAction()));
    }
  }

  /** Returns the URIs of the job's sinks and of the dead-letter sink, without loading the job. */
  public Map<String, String> getSinkUris(JobDescriptor job) {
    return job.hasCode()
        ? configuredJob.sinks().addDeadLetterUri(job.getCode().getSinkUrisMap())
        : configuredJob.sinks().getUris();
  }

  /**
   * Returns the destinations of stored output. A sink without a URI gets the connector of the
   * running job, which may repair it, and otherwise that of the job that has written the output.
   */
  public SinkLookup createSinkLookup(Supplier<JobDescriptor> runningJob) {
    return (manifest, sinkName) -> {
      if (manifest.containsSinkUris(sinkName) || sinkName.equals(OutputRecords.REJECTED_SINK)) {
        return configuredJob.sinks().findSink(manifest, sinkName);
      }
      Optional<Sink> sink = loadJob(runningJob.get()).sinks().findSink(manifest, sinkName);
      return sink.isPresent()
          ? sink
          : loadJob(manifest.getJob()).sinks().findSink(manifest, sinkName);
    };
  }

  private static boolean hasOwnConnector(JobGraph graph) {
    return graph.sources().stream().anyMatch(source -> source.connector() != null)
        || graph.sinks().stream().anyMatch(sink -> sink.connector() != null);
  }

  private JobDeployment bindJob(JobLoader.LoadedGraph loaded, String fingerprint, JobCode code) {
    JobGraph graph = loaded.graph();
    Map<String, Source> sources = new TreeMap<>();
    for (SourceNode<?> source : graph.sources()) {
      Source connector = source.connector();
      sources.put(
          source.name(),
          connector != null
              ? ConnectorProxy.wrapConnector(Source.class, connector, loaded.classLoader())
              : loader.createSource(code.getSourceUrisOrThrow(source.name())));
    }
    Map<String, Sink> jobSinks = new TreeMap<>();
    for (SinkNode sink : graph.sinks()) {
      Optional.ofNullable(sink.connector())
          .ifPresent(
              connector ->
                  jobSinks.put(
                      sink.name(),
                      ConnectorProxy.wrapConnector(Sink.class, connector, loaded.classLoader())));
    }
    return new JobDeployment(
        graph,
        fingerprint,
        code,
        sources,
        configuredJob.sinks().bindJob(jobSinks, code.getSinkUrisMap()),
        configuredJob.store(),
        configuredJob.location());
  }
}
