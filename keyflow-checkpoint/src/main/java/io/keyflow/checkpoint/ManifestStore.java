package io.keyflow.checkpoint;

import static io.keyflow.checkpoint.CorruptCheckpointException.checkField;

import com.google.protobuf.InvalidProtocolBufferException;
import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.ProtocolVersions;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;

/** Writes and reads checksummed manifests. Thread-safe. */
public final class ManifestStore {
  /** The magic number is "KFMF" in little-endian order. */
  private static final Envelope ENVELOPE =
      new Envelope(0x464D464B, ProtocolVersions.MANIFEST_FORMAT);

  private final CheckpointStore store;

  public ManifestStore(CheckpointStore store) {
    this.store = store;
  }

  /** Returns once the manifest is durable. After an exception it may or may not exist (C5). */
  public void writeManifest(String name, Manifest manifest) throws IOException {
    ByteWriter writer = ENVELOPE.startEnvelope();
    writer.writeBytes(manifest.toByteArray());
    store.writeObject(name, ENVELOPE.finishEnvelope(writer));
  }

  public Manifest readManifest(String name) throws IOException {
    ByteReader payload = ENVELOPE.openEnvelope(name, store.readObject(name));
    Manifest manifest;
    try {
      manifest =
          Manifest.parser()
              .parseFrom(payload.getArray(), payload.getPosition(), payload.getRemaining());
    } catch (InvalidProtocolBufferException e) {
      throw new CorruptCheckpointException(name, e);
    }
    checkField(
        name, "format_version", manifest.getFormatVersion(), ProtocolVersions.MANIFEST_FORMAT);
    return manifest;
  }
}
