package io.keyflow.coordinator.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.connector.StartingOffsets;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.coordinator.config.JobDeployment;
import java.io.IOException;
import java.util.UUID;

/**
 * Empty objects which show that a source's input did not exist when the job should have started it.
 * All of its records are then later than the latest offsets, also for another leader (R5). Every
 * method blocks.
 */
public final class AwaitedInput {
  private AwaitedInput() {}

  /** Returns where {@code node} starts if it has no positions. */
  public static StartingOffsets selectStart(JobDeployment job, String clusterId, SourceNode<?> node)
      throws IOException {
    return node.startingOffsets() instanceof StartingOffsets.Latest
            && !job.store().listAllObjects(getName(job, clusterId, node.name())).isEmpty()
        ? StartingOffsets.earliest()
        : node.startingOffsets();
  }

  static void writeMarker(JobDeployment job, String clusterId, String sourceName)
      throws IOException {
    job.store().writeObject(getName(job, clusterId, sourceName), new byte[0]);
  }

  /** With the URI, the marker of a misspelled topic does not apply to the corrected one. */
  private static String getName(JobDeployment job, String clusterId, String sourceName) {
    String binding = sourceName + "\n" + job.code().getSourceUrisOrDefault(sourceName, "");
    return "replays/%s/%s.awaited"
        .formatted(clusterId, UUID.nameUUIDFromBytes(binding.getBytes(UTF_8)));
  }
}
