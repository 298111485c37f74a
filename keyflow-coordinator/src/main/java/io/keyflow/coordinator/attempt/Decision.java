package io.keyflow.coordinator.attempt;

import io.keyflow.coordinator.deployment.JobChange;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.metadata.SplitChanges;
import java.util.Optional;

/** What to do about the next attempt in one step. */
sealed interface Decision {
  /** The current attempt continues and no other is planned. */
  Decision NONE = new Wait(Optional.empty());

  /** Commit the next attempt now. */
  record Start(Assignment target, JobDescriptor job, AttemptCause cause) implements Decision {}

  /** Commit nothing yet, but let the workers prepare for an eviction. */
  record Preview(Assignment target, boolean promotesBackups) implements Decision {}

  /** Commit an attempt without workers that changes the input positions (R3). */
  record ChangeSplits(JobDescriptor job, SplitChanges changes) implements Decision {}

  /** Commit the attempt of a deployment. */
  record ChangeJob(JobChange change) implements Decision {}

  /** Change the ownership within the current attempt. */
  record HandOver(Assignment target, String cause) implements Decision {}

  /** Commit nothing yet. */
  record Wait(Optional<WaitReason> waitReason) implements Decision {}

  static Decision waitFor(WaitReason reason) {
    return new Wait(Optional.of(reason));
  }
}
