package io.keyflow.coordinator.deployment;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.JobJars;
import io.keyflow.coordinator.leader.BlockingCaller;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.store.OwnerCheck;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.util.HashSet;
import java.util.Set;

/**
 * Deletes the jars that neither the job, a retained checkpoint nor a deployment in progress names
 * (K4). Confined to the control thread.
 */
final class JarRetention {
  private final LeaderContext context;
  private final BlockingCaller caller;

  /** The jars that were in use at the latest sweep, or have been since. */
  private final Set<String> knownNames = new HashSet<>();

  private boolean hasSwept;

  JarRetention(LeaderContext context) {
    this.context = context;
    caller = new BlockingCaller(context);
  }

  Set<String> recordUsedJars() {
    Set<String> usedNames = context.getJobs().listUsedJars(context::getMetadata);
    knownNames.addAll(usedNames);
    return usedNames;
  }

  /**
   * Call it in every step. An earlier leader can have left a jar, so a term starts with a sweep.
   */
  void deleteUnusedJars() {
    Set<String> usedNames = recordUsedJars();
    boolean isDue = !usedNames.equals(knownNames) || (!hasSwept && !usedNames.isEmpty());
    if (!isDue || !context.isStoreOwner()) {
      return;
    }
    ClusterMetadata metadata = context.getMetadata();
    Set<String> candidates = Set.copyOf(knownNames);
    long term = context.getTerm();
    caller.startCall(
        () -> {
          CheckpointStore store = context.getStore();
          OwnerCheck.checkOwner(store, metadata);
          for (CheckpointStore.ObjectInfo object :
              store.listAllObjects(JobJars.getClusterPrefix(metadata.getClusterId()))) {
            // Any other jar can be new: this leader's, or that of a successor.
            boolean isKnown =
                candidates.contains(object.name())
                    || JobJars.parseTerm(object.name()).orElse(term) < term;
            if (isKnown && !usedNames.contains(object.name())) {
              store.deleteObject(object.name());
            }
          }
          return candidates;
        },
        swept -> {
          hasSwept = true;
          knownNames.removeIf(name -> swept.contains(name) && !usedNames.contains(name));
        });
  }
}
