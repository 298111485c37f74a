package io.keyflow.coordinator.output;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.coordinator.config.SinkLookup;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.rejected.ControlObjects;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Publishes the output of a cluster whose log is lost, under that cluster's ID, by which sinks
 * recognize what they already have. Nobody could list a record that a sink refuses now, so it is
 * set aside.
 *
 * <p>Thread ownership: confined to one thread. Every method blocks.
 */
public final class RemainingOutput {
  private final CheckpointStore store;
  private final ManifestStore manifests;
  private final SinkResolver resolver;
  private final ControlObjects objects;

  public RemainingOutput(CheckpointStore store, SinkLookup sinks, RandomGenerator random) {
    this.store = store;
    this.manifests = new ManifestStore(store);
    this.resolver = new SinkResolver(store, sinks);
    this.objects = new ControlObjects(store, random);
  }

  /** Publishes the output up to {@code last}. After an exception, it may be repeated. */
  public void publishOutput(Manifest last) throws IOException {
    Map<String, Long> publishedIdsBySink = objects.readCoveredCheckpointIds(last.getClusterId());
    for (String name : listUnpublishedManifests(last)) {
      publishCheckpoint(manifests.readStoredManifest(name), last, publishedIdsBySink);
    }
    publishCheckpoint(last, last, publishedIdsBySink);
  }

  /** Follows each manifest's references to earlier ones, and returns them oldest first. */
  private List<String> listUnpublishedManifests(Manifest last) throws IOException {
    Map<Long, String> namesById = new TreeMap<>();
    Set<String> seenNames = new HashSet<>(last.getUnpublishedManifestNamesList());
    Deque<String> unreadNames = new ArrayDeque<>(seenNames);
    for (String name = unreadNames.poll(); name != null; name = unreadNames.poll()) {
      try {
        Manifest manifest = manifests.readStoredManifest(name);
        namesById.put(manifest.getCheckpointId(), name);
        manifest.getUnpublishedManifestNamesList().stream()
            .filter(seenNames::add)
            .forEach(unreadNames::add);
      } catch (NoSuchFileException _) {
        // Retention deletes a checkpoint only after its output is published.
      }
    }
    return List.copyOf(namesById.values());
  }

  private void publishCheckpoint(
      Manifest manifest, Manifest last, Map<String, Long> publishedIdsBySink) throws IOException {
    for (String sinkName :
        OutputQueries.countOutput(manifest).keySet().stream()
            .flatMap(OutputQueries::listReceivers)
            .toList()) {
      // Writing a file of rejected records again would bring its deleted records back.
      if (manifest.getCheckpointId() > publishedIdsBySink.getOrDefault(sinkName, -1L)) {
        publishToSink(
            manifest,
            last,
            sinkName,
            last.getSinksWithProgressList().contains(sinkName)
                || StartMarker.predatesRecordedStarts(manifest)
                || new StartMarker(store, last.getClusterId(), sinkName).isPresent());
      }
    }
  }

  private void publishToSink(
      Manifest manifest, Manifest last, String sinkName, boolean mayBePublished)
      throws IOException {
    String clusterId = manifest.getClusterId();
    long checkpointId = manifest.getCheckpointId();
    try (var writer = new SinkWriter(store, resolver, sinkName)) {
      writer.openPublisher(manifest);
      writer.preparePublication(last.getCheckpointId(), mayBePublished);
      SortedMap<Long, String> omitted = objects.readAllRefusals(clusterId, checkpointId, sinkName);
      Optional<Refusal> refusal = writer.publishOutput(manifest, omitted);
      while (refusal.isPresent()) {
        omitted.putAll(refusal.get().causesByIndex());
        objects.writeRefusals(clusterId, checkpointId, sinkName, omitted);
        refusal = writer.publishOutput(manifest, omitted);
      }
      writer.storeOmittedRecords(manifest, omitted);
    } catch (IOException | RuntimeException e) {
      throw new IOException(
          "sink '%s' failed at checkpoint %d: %s".formatted(sinkName, checkpointId, e), e);
    }
  }
}
