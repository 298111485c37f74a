package io.keyflow.checkpoint;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.state.cold.SegmentWriter;
import java.io.IOException;
import java.util.List;

/** Creates segments, and manifests that list them. */
final class SegmentManifests {
  static final SegmentDirectory DIRECTORY = new SegmentDirectory("cluster", 0);

  private SegmentManifests() {}

  static SegmentUsage writeSegment(CheckpointStore store, long checkpointId, long nonce)
      throws IOException {
    var id = new SegmentId(checkpointId, nonce);
    var writer = new SegmentWriter(id, 0);
    int liveBytes = writer.addRecord(new byte[] {'k'}, nonce, new ByteWriter());
    byte[] bytes = writer.finishSegment();
    store.writeObject(DIRECTORY.getObjectName(id), bytes);
    return new SegmentUsage(id, 0, bytes.length, liveBytes);
  }

  static Manifest.Builder createManifest(long checkpointId, SegmentUsage... segments) {
    return SegmentSets.setSegments(
        Manifest.newBuilder()
            .setFormatVersion(5)
            .setClusterId(DIRECTORY.clusterId())
            .setCheckpointId(checkpointId),
        SegmentSets.encodeReferenced(List.of(segments)));
  }
}
