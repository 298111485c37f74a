package io.keyflow.checkpoint;

import static io.keyflow.checkpoint.SegmentManifests.createManifest;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.ParentManifest;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentSetsTest {
  private static final SegmentUsage KEPT = new SegmentUsage(new SegmentId(3, -1), 0, 100, 50);
  private static final SegmentUsage REMOVED = new SegmentUsage(new SegmentId(3, 1), 0, 200, 50);
  private static final SegmentUsage ADDED = new SegmentUsage(new SegmentId(9, 0), 0, 300, 50);
  private static final SegmentUsage PENDING = new SegmentUsage(new SegmentId(8, 0), 0, 0, 0);

  private final ManifestStore manifests = new ManifestStore(new SimulatedStore());

  @Test
  void mergesTheReferencedSegmentsOfAnOldAndANewOwner() {
    var merged =
        SegmentSets.mergeSets(
            List.of(
                SegmentSets.encodeReferenced(List.of(ADDED, KEPT, PENDING)),
                SegmentSets.encodeReferenced(List.of(KEPT, REMOVED))));

    assertThat(SegmentSets.decode(merged))
        .extracting(SegmentSets.Entry::id)
        .containsExactly(REMOVED.id(), KEPT.id(), ADDED.id());
    assertThat(SegmentSets.sumSizeBytes(merged)).isEqualTo(600);
    assertThat(SegmentSets.findMinPendingCheckpointId(List.of(KEPT, PENDING))).hasValue(8);
  }

  @Test
  void storesOnlyAnEntrysDifferenceFromItsParent() throws IOException {
    Manifest parent = createManifest(5, KEPT, REMOVED).build();
    Manifest.Builder entry = createEntry(KEPT, ADDED);
    SegmentSets.subtractParent(entry, parent);
    manifests.writeManifest("parent", parent);
    manifests.writeManifest("entry", entry.build());

    assertThat(manifests.readStoredManifest("entry").getSegments().getNoncesCount()).isEqualTo(1);
    assertThat(manifests.readManifest("entry")).isEqualTo(createManifest(10, KEPT, ADDED).build());
  }

  @Test
  void entryWithoutSegmentsInheritsNone() throws IOException {
    manifests.writeManifest("parent", createManifest(5, KEPT).build());
    manifests.writeManifest("entry", createEntry().build());

    assertThat(manifests.readManifest("entry").hasSegments()).isFalse();
  }

  private static Manifest.Builder createEntry(SegmentUsage... segments) {
    return createManifest(10, segments)
        .setParent(ParentManifest.newBuilder().setName("parent").setCheckpointId(5));
  }
}
