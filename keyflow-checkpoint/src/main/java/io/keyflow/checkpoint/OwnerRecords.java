package io.keyflow.checkpoint;

import com.google.protobuf.InvalidProtocolBufferException;
import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.ownership.StoreOwner;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Reads the records by which a cluster owns a store (C8). Only a leader writes them.
 *
 * <p>Thread ownership: thread-safe. Every method blocks.
 */
public final class OwnerRecords {
  public static final String PREFIX = "owners/";

  /** The magic number is "KFOW" in little-endian order. */
  public static final FileFraming FRAMING = new FileFraming(0x574F464B, 1);

  private final CheckpointStore store;

  public OwnerRecords(CheckpointStore store) {
    this.store = store;
  }

  /**
   * Returns the names of the records by cluster ID. Release 0.1.0 names a record by the ID alone.
   */
  public Map<String, List<String>> listRecords() throws IOException {
    return store.listAllObjects(PREFIX).stream()
        .map(CheckpointStore.ObjectInfo::name)
        .collect(
            Collectors.groupingBy(
                name -> name.substring(PREFIX.length()).split("\\.", 2)[0],
                TreeMap::new,
                Collectors.toList()));
  }

  /**
   * Returns empty if the record is corrupt.
   *
   * @throws NoSuchFileException if a leader has replaced the record since it was listed
   */
  public Optional<StoreOwner> readRecord(String name) throws IOException {
    try (var input = store.openRange(name, 0, Long.MAX_VALUE)) {
      ByteReader payload = FRAMING.openFile(name, input.readAllBytes());
      return Optional.of(
          StoreOwner.parser()
              .parseFrom(payload.getArray(), payload.getPosition(), payload.getRemaining()));
    } catch (CorruptCheckpointException | InvalidProtocolBufferException _) {
      return Optional.empty();
    }
  }
}
