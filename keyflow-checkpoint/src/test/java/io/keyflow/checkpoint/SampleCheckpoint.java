package io.keyflow.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.ProtocolVersions;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.ParentManifest;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A checkpoint with a base, a delta, two stages and output, spread over two objects. */
final class SampleCheckpoint {
  static final String BASE_OBJECT_NAME = ObjectNames.getObjectName("sample", 1, 1, 0xAB);
  static final String DELTA_OBJECT_NAME = ObjectNames.getObjectName("sample", 2, 1, 0xAB);
  static final String MANIFEST_NAME = ObjectNames.getManifestName("sample", 2, 1);
  static final String PARENT_NAME = ObjectNames.getSnapshotName("sample", 1, 1);
  static final List<String> NAMES = List.of(BASE_OBJECT_NAME, DELTA_OBJECT_NAME, MANIFEST_NAME);

  /** The result of {@link #readContent}. */
  static final List<String> EXPECTED_CONTENT =
      List.of(
          "1 BASE parcels 7 " + "base of 7;".repeat(8),
          "1 BASE parcels 16383 base of 16383",
          "2 DELTA parcels 7 delta of 7",
          "2 BASE facilities 7 ",
          "alerts key=value",
          "split scans-0 topic-id 42");

  private SampleCheckpoint() {}

  static void writeCheckpoint(CheckpointStore store) throws IOException {
    Manifest.Builder manifest =
        Manifest.newBuilder()
            .setFormatVersion(ProtocolVersions.MANIFEST_FORMAT)
            .setClusterId("sample")
            .setCheckpointId(2)
            .setAttempt(1)
            .setInput(
                InputPosition.newBuilder()
                    .addSplits(
                        SplitPosition.newBuilder()
                            .setId(SplitId.newBuilder().setSource("scans").setSplit("scans-0"))
                            .setIdentity("topic-id")
                            .setNextOffset(42)));
    try (var writer = new CheckpointObjectWriter(store, BASE_OBJECT_NAME, 1)) {
      writeState(writer, "parcels", 7, true, "base of 7;".repeat(8));
      writeState(writer, "parcels", 16383, true, "base of 16383");
      manifest.addObjects(writer.commitObject());
    }
    try (var writer = new CheckpointObjectWriter(store, DELTA_OBJECT_NAME, 2)) {
      writeState(writer, "parcels", 7, false, "delta of 7");
      writeState(writer, "facilities", 7, true, "");
      var records = new ByteWriter();
      OutputRecords.appendRecord(records, "key".getBytes(UTF_8), 3, "value".getBytes(UTF_8), 5);
      writer.writeOutputBlock(
          "alerts", 2, 1, BlockContent.wrapArray(records.getArray()), records.getPosition());
      manifest.addObjects(writer.commitObject());
    }
    new ManifestStore(store).writeManifest(MANIFEST_NAME, manifest.build());
  }

  /** Writes the same checkpoint as an entry of the checkpoint log, whose parent has the bases. */
  static void writeLogEntry(CheckpointStore store) throws IOException {
    writeCheckpoint(store);
    var manifests = new ManifestStore(store);
    Manifest whole = manifests.readManifest(MANIFEST_NAME);
    manifests.writeManifest(
        PARENT_NAME, whole.toBuilder().setCheckpointId(1).removeObjects(1).build());
    manifests.writeManifest(
        MANIFEST_NAME,
        whole.toBuilder()
            .removeObjects(0)
            .setParent(ParentManifest.newBuilder().setName(PARENT_NAME).setCheckpointId(1))
            .build());
  }

  /** Returns one line for each block, output record and split. */
  static List<String> readContent(CheckpointStore store) throws IOException {
    CheckpointReader reader = CheckpointReader.openCheckpoint(store, MANIFEST_NAME, 2);
    List<String> lines = new ArrayList<>();
    var keyGroups = new BitSet();
    keyGroups.set(0, 16384);
    for (String stage : List.of("parcels", "facilities")) {
      reader.readState(
          stage,
          keyGroups,
          (checkpointId, entry, content) ->
              lines.add(
                  "%d %s %s %d %s"
                      .formatted(
                          checkpointId,
                          entry.kind(),
                          entry.name(),
                          entry.keyGroup(),
                          new String(content.readAllBytes(), UTF_8))));
    }
    reader.readOutput(
        "alerts",
        (key, value) ->
            lines.add("alerts " + new String(key, UTF_8) + "=" + new String(value, UTF_8)));
    for (SplitPosition split : reader.getManifest().getInput().getSplitsList()) {
      lines.add(
          "split %s %s %d"
              .formatted(split.getId().getSplit(), split.getIdentity(), split.getNextOffset()));
    }
    return lines;
  }

  private static void writeState(
      CheckpointObjectWriter writer,
      String stage,
      int keyGroup,
      boolean selfContained,
      String content)
      throws IOException {
    byte[] bytes = content.getBytes(UTF_8);
    writer.writeStateBlock(
        stage, keyGroup, selfContained, BlockContent.wrapArray(bytes), bytes.length);
  }
}
