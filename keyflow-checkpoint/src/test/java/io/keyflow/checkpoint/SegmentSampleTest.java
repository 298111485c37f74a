package io.keyflow.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.SegmentFormat;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A stored entry of the checkpoint log that has added a pack and removed a segment stays readable.
 */
class SegmentSampleTest {
  private static final SegmentDirectory DIRECTORY = new SegmentDirectory("sample", 1);
  private static final int SEGMENT_BYTES = 36;
  private static final SegmentId KEPT = new SegmentId(0, 5);
  private static final SegmentId PACK = new SegmentId(1, -2);

  private final SimulatedStore store = new SimulatedStore();

  @Test
  void readsTheStoredSample() throws IOException {
    for (String name :
        List.of(
            SampleCheckpoint.PARENT_NAME,
            SampleCheckpoint.MANIFEST_NAME,
            DIRECTORY.getObjectName(KEPT),
            DIRECTORY.getObjectName(PACK))) {
      try (InputStream input = getClass().getResourceAsStream("/manifest-5-segments/" + name)) {
        store.writeObject(name, requireNonNull(input, name).readAllBytes());
      }
    }

    Manifest manifest = new ManifestStore(store).readManifest(SampleCheckpoint.MANIFEST_NAME);

    assertThat(SegmentDirectory.of(manifest)).isEqualTo(DIRECTORY);
    assertThat(manifest.getMinPendingSegmentCheckpointId()).isOne();
    assertThat(SegmentSets.decode(manifest.getSegments()))
        .containsExactly(
            new SegmentSets.Entry(KEPT, SEGMENT_BYTES),
            new SegmentSets.Entry(PACK, 2 * SEGMENT_BYTES));
    new SegmentCopier(store, manifest, Runnable::run, _ -> {}).verifySegments();
    assertThat(readKey(new SegmentId(1, -2, SEGMENT_BYTES, 2 * SEGMENT_BYTES))).isEqualTo("c");
  }

  private String readKey(SegmentId id) throws IOException {
    var address =
        new ColdAddress(
            9, id, SegmentFormat.HEADER_BYTES, SEGMENT_BYTES - SegmentFormat.HEADER_BYTES);
    byte[] bytes = DIRECTORY.readRange(store, id, address.offset(), address.length());
    return new String(ColdRecord.parse(address, bytes).getKey(), UTF_8);
  }
}
