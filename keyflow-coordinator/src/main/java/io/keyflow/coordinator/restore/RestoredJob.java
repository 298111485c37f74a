package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.DamagedObjects;
import io.keyflow.checkpoint.JobJars;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.manifest.JobDescriptor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Selects the job that continues a restored state. Every method blocks. */
final class RestoredJob {
  private RestoredJob() {}

  /**
   * A cluster that has lost its log continues with the job that was deployed before (J1). A result
   * without code stands for the configured job.
   */
  static JobDescriptor selectJob(RestoreContext context, RestorePlan plan) throws IOException {
    if (plan.request().configuredJob()) {
      return JobDescriptor.getDefaultInstance();
    }
    JobDescriptor job = plan.metadata().getJob();
    if (plan.findLostCluster().isPresent()) {
      ReplacedCheckpoint last = context.openLastCheckpoint(plan.findLostCluster());
      job =
          last.damagedManifestName().isPresent()
              ? readLastIntactJob(context, plan, last.damagedManifestName().get())
              : last.manifest().getJob();
    }
    checkSinkUris(context, plan.request(), job);
    return job;
  }

  /** Throws if a jar shows that only damaged manifests may name the last deployment. */
  private static JobDescriptor readLastIntactJob(
      RestoreContext context, RestorePlan plan, String damagedName) throws IOException {
    CheckpointStore store = context.deployment().store();
    String clusterId = plan.findLostCluster().orElseThrow();
    Set<String> unknownJarNames = new TreeSet<>();
    store
        .listAllObjects(JobJars.getClusterPrefix(clusterId))
        .forEach(jar -> unknownJarNames.add(jar.name()));
    var manifests = new ManifestStore(store);
    List<JobDescriptor> jobs = new ArrayList<>();
    List<String> names =
        context.storedCheckpoints().selectNames(ObjectNames.getClusterPrefix(clusterId));
    for (String name : ObjectNames.indexManifests(names).descendingMap().values()) {
      var _ =
          DamagedObjects.findDamage(
              store, name, () -> jobs.add(manifests.readStoredManifest(name).getJob()));
      if (!jobs.isEmpty()) {
        unknownJarNames.remove(jobs.getLast().getCode().getJarName());
        if (unknownJarNames.isEmpty()) {
          break;
        }
      }
    }
    if (!unknownJarNames.isEmpty()) {
      throw new RestoreException(
          WaitReason.Code.JOB_UNAVAILABLE,
          "%s is unreadable, and no readable manifest names the deployed jars %s, so the last job is unknown. Configure the nodes with its jar, parameters, sources and sinks, and add --configured-job."
              .formatted(damagedName, unknownJarNames));
    }
    return jobs.isEmpty() ? JobDescriptor.getDefaultInstance() : jobs.getFirst();
  }

  /**
   * A takeover that discards output is how a staging cluster starts on a copy of the store. The
   * deployed job would ignore its configured sinks, and publish to those of the original.
   */
  private static void checkSinkUris(
      RestoreContext context, RestoreRequest request, JobDescriptor job) throws RestoreException {
    if (request.takeOver() == null || !request.discardUnpublishedOutput()) {
      return;
    }
    Map<String, String> foreignUris = new TreeMap<>(job.getCode().getSinkUrisMap());
    foreignUris.values().removeAll(context.jobs().getConfiguredJob().sinks().getUris().values());
    if (!foreignUris.isEmpty()) {
      throw new RestoreException(
          WaitReason.Code.JOB_INCOMPATIBLE,
          "The deployed job publishes to %s, which this node's `sinks` section lacks. For a staging cluster, configure the nodes with that job's jar and parameters, and add --configured-job. To keep those destinations, put them into `sinks`."
              .formatted(foreignUris));
    }
  }
}
