package io.keyflow.coordinator.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.AccessProbe;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.graph.TableNode;
import io.keyflow.checkpoint.JobJars;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.config.LoadedJobs;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.source.SourceEnumerator;
import io.keyflow.coordinator.source.SourceSurvey;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.JobCode;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.runtime.Failures;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * A job that the leader has loaded in order to deploy it. Immutable.
 *
 * @param previous the job in the log, which the candidate replaces
 * @param previousJob empty if this coordinator has not loaded that job
 * @param survey empty if both jobs read the same sources
 * @param surveyedSplits the splits that had a position at the time of the survey
 * @param earlierInput positions after which there is input to warm up on
 */
record Candidate(
    JobDeployment job,
    JobDescriptor previous,
    Optional<JobDeployment> previousJob,
    Optional<SourceSurvey> survey,
    Set<SplitId> surveyedSplits,
    InputPosition earlierInput) {
  /** Stores the jar under the name that {@code template} has, and loads its job. Blocks. */
  static JobDeployment loadJob(
      LoadedJobs jobs,
      JobDescriptor previous,
      DeploymentRequest request,
      JarSource jar,
      JobCode template)
      throws IOException {
    JobCode running = previous.hasCode() ? previous.getCode() : jobs.getConfiguredJob().code();
    JobCode.Builder builder = request.createCode(running).mergeFrom(template);
    try (InputStream content = jar.openJar(builder.getClassName())) {
      builder.setJarSha256(
          JobJars.writeJar(jobs.getConfiguredJob().store(), builder.getJarName(), content));
    }
    JobCode code = builder.build();
    return jobs.loadCandidate(
        JobDescriptor.newBuilder().setFingerprint(computeFingerprint(code)).setCode(code).build(),
        graph -> request.bindConnectors(code, graph, running));
  }

  /** Returns the candidate of a loaded job whose new sources and sinks answer. Blocks. */
  static Candidate probeConnectors(LoadedJobs jobs, ClusterMetadata metadata, JobDeployment job)
      throws IOException {
    JobDescriptor previous = metadata.getJob();
    Optional<JobDeployment> previousJob =
        jobs.findJob(previous)
            .filter(loaded -> loaded.fingerprint().equals(previous.getFingerprint()));
    var candidate =
        new Candidate(
            job,
            previous,
            previousJob,
            Optional.empty(),
            Set.of(),
            rewindIdleSources(job, readEarlierInput(job.store(), metadata), metadata.getInput()));
    candidate.probeNewSinks();
    candidate.probeNewTables(jobs);
    return candidate.hasSameSources() ? candidate : candidate.surveySources(metadata);
  }

  /** Blocks. */
  Candidate surveySources(ClusterMetadata metadata) throws IOException {
    return new Candidate(
        job,
        previous,
        previousJob,
        Optional.of(SourceSurvey.surveySources(job, metadata)),
        MetadataQueries.indexBySplit(metadata.getInput()).keySet(),
        earlierInput);
  }

  /** The survey can lack a split that the running job has discovered or renamed since. */
  boolean isSurveyOutdated(ClusterMetadata metadata) {
    return survey.isPresent()
        && !surveyedSplits.equals(MetadataQueries.indexBySplit(metadata.getInput()).keySet());
  }

  /** The latest snapshot can be new, so this reads the one before it, unless that has expired. */
  private static InputPosition readEarlierInput(CheckpointStore store, ClusterMetadata metadata) {
    List<CompletedCheckpoint> snapshots =
        metadata.getCheckpointsList().stream().filter(MetadataQueries::hasSnapshot).toList();
    String name = snapshots.get(Math.max(0, snapshots.size() - 2)).getManifestName();
    try {
      return new ManifestStore(store).readStoredManifest(name).getInput();
    } catch (IOException _) {
      return metadata.getInput();
    }
  }

  /** A source without recent input returns to its start, or else the job would start untested. */
  private static InputPosition rewindIdleSources(
      JobDeployment job, InputPosition earlier, InputPosition present) {
    Map<SplitId, SplitPosition> positions = MetadataQueries.indexBySplit(earlier);
    Set<String> idleSources = new TreeSet<>(job.sources().keySet());
    for (SplitPosition split : present.getSplitsList()) {
      if (positions.getOrDefault(split.getId(), split).getNextOffset() < split.getNextOffset()) {
        idleSources.remove(split.getId().getSource());
      }
    }
    for (String name : idleSources) {
      try (SplitEnumerator enumerator =
          requireNonNull(job.sources().get(name)).createEnumerator()) {
        SourceEnumerator.discoverSplits(name, enumerator)
            .forEach(start -> positions.put(start.getId(), start));
      } catch (IOException _) {
        // An unreachable source of the running job prevents no deployment.
      }
    }
    return InputPosition.newBuilder().addAllSplits(positions.values()).build();
  }

  /** The jar's name is unique, so a return to an earlier jar also gets a new fingerprint. */
  private static String computeFingerprint(JobCode code) {
    byte[] content = (code.getJarName() + code.getJarSha256()).getBytes(UTF_8);
    return HexFormat.of().formatHex(JobJars.createDigest().digest(content));
  }

  /** A source whose connector the job supplies can read other data in the new job. */
  private boolean hasSameSources() {
    Map<String, String> uris = job.code().getSourceUrisMap();
    return previousJob.isPresent()
        && previousJob.get().sources().keySet().equals(job.sources().keySet())
        && job.sources().keySet().stream()
            .allMatch(
                name ->
                    uris.containsKey(name)
                        && uris.get(name)
                            .equals(previousJob.get().code().getSourceUrisMap().get(name)));
  }

  private JobCode getPreviousCode() {
    return previousJob.map(JobDeployment::code).orElse(previous.getCode());
  }

  /** No event is processed while a reference table is unreadable (K9). */
  private void probeNewTables(LoadedJobs jobs) throws IOException {
    for (TableNode<?> table : job.graph().tables()) {
      String uri = job.code().getSourceUrisOrThrow(table.getName());
      if (!getPreviousCode().getSourceUrisMap().containsValue(uri)) {
        try (SplitEnumerator enumerator = jobs.createSource(uri).createEnumerator()) {
          var _ = enumerator.discoverSplits();
        } catch (IOException e) {
          throw new IOException(
              "Cannot list the splits of table %s: %s"
                  .formatted(table.getName(), Failures.describeFailure(e)),
              e);
        }
      }
    }
  }

  /** An unreachable sink of the running job must not prevent a deployment, which may repair it. */
  private void probeNewSinks() throws IOException {
    Map<String, String> previousUris = getPreviousCode().getSinkUrisMap();
    for (Map.Entry<String, String> uri : job.code().getSinkUrisMap().entrySet()) {
      if (!previousUris.containsValue(uri.getValue())) {
        AccessProbe probe = requireNonNull(job.sinks().getSinks().get(uri.getKey())).createProbe();
        try {
          probe.checkAccess();
        } catch (IOException e) {
          throw new IOException(
              "Cannot reach sink %s at %s: %s"
                  .formatted(uri.getKey(), uri.getValue(), Failures.describeFailure(e)),
              e);
        } finally {
          probe.closeConnections();
        }
      }
    }
  }
}
