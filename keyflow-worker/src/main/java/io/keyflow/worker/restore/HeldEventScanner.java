package io.keyflow.worker.restore;

import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.DamagedObjects;
import io.keyflow.checkpoint.HeldEventReader;
import io.keyflow.operators.StateExporter;
import io.keyflow.operators.held.StoredHeldEvent;
import io.keyflow.operators.record.RecordOrigin;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.routing.KeyGroups;
import io.keyflow.runtime.Failures;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.worker.task.RejectedRecord;
import java.io.IOException;
import java.io.OutputStream;
import java.security.SecureRandom;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the held events of a stored checkpoint for a restore. Confined to one thread. */
public final class HeldEventScanner implements HeldEventReader {
  private static final Logger LOG = LoggerFactory.getLogger(HeldEventScanner.class);
  private static final String CAUSE = "The event was held in the state that a restore has replaced";

  private final CheckpointReader reader;
  private final Set<String> damagedObjectNames = new TreeSet<>();

  /** The key groups that are known to be damaged or to hold no event. */
  private final Map<String, BitSet> omittedKeyGroupsByStage = new HashMap<>();

  public HeldEventScanner(CheckpointReader reader) {
    this.reader = reader;
  }

  @Override
  public void visitEvents(Visitor visitor) throws IOException {
    for (StageSchema stage : listStages()) {
      scanStage(stage, visitor);
    }
  }

  @Override
  public Set<String> listDamagedObjects() throws IOException {
    for (StageSchema stage : listStages()) {
      var _ = findOmittedKeyGroups(stage);
    }
    return Collections.unmodifiableSet(damagedObjectNames);
  }

  private List<StageSchema> listStages() {
    return reader.getManifest().getObjectsCount() == 0
        ? List.of()
        : JobSchema.fromBytes(reader.getManifest().getJob().getSchema().toByteArray()).stages();
  }

  private BitSet findOmittedKeyGroups(StageSchema stage) throws IOException {
    BitSet known = omittedKeyGroupsByStage.get(stage.name());
    BitSet omitted = known == null ? findDamagedKeyGroups(stage.name()) : known;
    omittedKeyGroupsByStage.put(stage.name(), omitted);
    return omitted;
  }

  private void scanStage(StageSchema stage, Visitor visitor) throws IOException {
    BitSet omitted = findOmittedKeyGroups(stage);
    var exporter = new StateExporter(stage, new SecureRandom().nextLong());
    var batches = new KeyGroupBatches(reader, stage.name(), exporter);
    for (BitSet batch : batches.listBatches()) {
      batch.andNot(omitted);
      batches.scanBatch(
          batch,
          keyGroups -> {
            for (DetachedKeyGroup keyGroup : keyGroups) {
              List<StoredHeldEvent> events = exporter.listHeldEvents(keyGroup);
              omitted.set(keyGroup.getKeyGroup(), events.isEmpty());
              for (StoredHeldEvent event : events) {
                visitor.visitEvent(createRecord(stage.name(), event).getJson());
              }
            }
          });
    }
  }

  /** Damaged state can be the reason for the restore, so it must not prevent that. */
  private BitSet findDamagedKeyGroups(String stageName) throws IOException {
    var allKeyGroups = new BitSet();
    allKeyGroups.set(0, KeyGroups.COUNT);
    var damaged = new BitSet();
    for (CheckpointReader.ChainLink link : reader.resolveChains(stageName, allKeyGroups)) {
      Optional<IOException> damage =
          DamagedObjects.findDamage(
              reader.getStore(),
              link.object().getName(),
              () ->
                  reader
                      .getObjectReader(link.object())
                      .readStateBlocks(
                          stageName,
                          link.keyGroups(),
                          (_, _, content) -> content.transferTo(OutputStream.nullOutputStream())));
      if (damage.isPresent()) {
        LOG.warn(
            "Continuing without any held events of the key groups in {}: {}",
            link.object().getName(),
            Failures.describeFailure(damage.get()));
        damaged.or(link.keyGroups());
        damagedObjectNames.add(link.object().getName());
      }
    }
    return damaged;
  }

  private static RejectedRecord createRecord(String stageName, StoredHeldEvent event) {
    RecordOrigin origin = event.origin();
    SplitId split =
        origin == null
            ? null
            : SplitId.newBuilder().setSource(origin.source()).setSplit(origin.partition()).build();
    return new RejectedRecord(split, event.metadata().getSourceOffset(), CAUSE)
        .addText("stage", stageName)
        .addEvent(event.key(), event.content(), event.metadata());
  }
}
