package io.keyflow.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.protocol.ProtocolVersions;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.StageBlocks;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The manifest of 1,000 workers, each with 16 key groups and a chain of 24 objects. */
class ManifestFileTest {
  private static final Manifest MANIFEST = createManifest();

  private final SimulatedStore store = new SimulatedStore();
  private final ManifestFile file = new ManifestFile(store, "manifest");

  @Test
  void preservesAllFieldsAndTheOrderOfTheObjects() throws IOException {
    file.writeManifest(MANIFEST);

    assertThat(file.readManifest(null).equals(MANIFEST)).isTrue();
  }

  @Test
  void workerReadsTwoSmallRanges() throws IOException {
    file.writeManifest(MANIFEST);
    List<String> readNames = new ArrayList<>();
    store.setReadListener(readNames::add);

    for (int workerIndex = 0; workerIndex < 1000; workerIndex += 37) {
      readNames.clear();
      CheckpointReader reader =
          CheckpointReader.openKeyGroups(store, "manifest", 24, createShare(workerIndex));

      assertWholeChain(reader, workerIndex);
      assertThat(readNames).hasSizeLessThanOrEqualTo(2);
      assertThat(reader.getManifest().getObjectsCount()).isLessThanOrEqualTo(256);
    }
  }

  @Test
  void readerRefusesKeyGroupsForWhichItWasNotOpened() throws IOException {
    file.writeManifest(MANIFEST);
    CheckpointReader reader = CheckpointReader.openKeyGroups(store, "manifest", 24, createShare(1));

    assertThatThrownBy(() -> reader.resolveChains("stage", createShare(500)))
        .hasMessageContaining("8000-8015");
  }

  @Test
  void workerReadsALargeManifestOfVersion2() throws IOException {
    var framing = new FileFraming(0x464D464B, 2);
    ByteWriter writer = framing.startFile();
    writer.writeBytes(MANIFEST.toBuilder().setFormatVersion(2).build().toByteArray());
    store.writeObject("manifest", framing.finishFile(writer));

    assertWholeChain(CheckpointReader.openKeyGroups(store, "manifest", 24, createShare(500)), 500);
  }

  private static void assertWholeChain(CheckpointReader reader, int workerIndex) {
    assertThat(reader.resolveChains("stage", createShare(workerIndex)))
        .extracting(link -> link.object().getName())
        .isEqualTo(
            IntStream.rangeClosed(1, 24)
                .mapToObj(id -> ObjectNames.getObjectName("cluster", id, 1, workerIndex))
                .toList());
  }

  private static Manifest createManifest() {
    Manifest.Builder manifest =
        Manifest.newBuilder()
            .setFormatVersion(ProtocolVersions.MANIFEST_FORMAT)
            .setClusterId("cluster")
            .setCheckpointId(24)
            .setStateBytes(7)
            .addUnpublishedManifestNames("earlier");
    manifest.getJobBuilder().addSources("scans");
    for (int checkpointId = 1; checkpointId <= 24; checkpointId++) {
      for (int workerIndex = 999; workerIndex >= 0; workerIndex--) {
        manifest.addObjects(
            CheckpointObject.newBuilder()
                .setName(ObjectNames.getObjectName("cluster", checkpointId, 1, workerIndex))
                .setCheckpointId(checkpointId)
                .addStages(
                    StageBlocks.newBuilder()
                        .setStage("stage")
                        .setKeyGroups(KeyGroupSets.encode(createShare(workerIndex)))));
      }
    }
    return manifest.addObjects(CheckpointObject.newBuilder().setName("only-output")).build();
  }

  private static BitSet createShare(int workerIndex) {
    var keyGroups = new BitSet();
    keyGroups.set(16 * workerIndex, 16 * (workerIndex + 1));
    return keyGroups;
  }
}
