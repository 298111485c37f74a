package io.keyflow.checkpoint;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.protocol.ProtocolVersions;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointFormatTest {
  private final SimulatedStore store = new SimulatedStore();
  private final Random random = new Random(1);

  @Test
  void readsChainsInCheckpointOrder() throws IOException {
    SampleCheckpoint.writeCheckpoint(store);

    assertThat(SampleCheckpoint.readContent(store)).isEqualTo(SampleCheckpoint.EXPECTED_CONTENT);
  }

  @Test
  void readsAnEntryOfTheLogWithTheObjectsOfItsParent() throws IOException {
    SampleCheckpoint.writeLogEntry(store);

    assertThat(SampleCheckpoint.readContent(store)).isEqualTo(SampleCheckpoint.EXPECTED_CONTENT);
    var manifests = new ManifestStore(store);
    assertThat(manifests.readStoredManifest(SampleCheckpoint.MANIFEST_NAME).getObjectsList())
        .hasSize(1);
    assertThat(manifests.readManifest(SampleCheckpoint.MANIFEST_NAME).hasParent()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/format-1/",
        "/format-2/",
        "/format-3/",
        "/manifest-3/",
        "/manifest-4/",
        "/manifest-5/",
        "/manifest-6/"
      })
  void readsTheStoredSampleOfEachFormatVersion(String directory) throws IOException {
    List<String> names = new ArrayList<>(SampleCheckpoint.NAMES);
    if (directory.equals("/manifest-5/") || directory.equals("/manifest-6/")) {
      names.add(SampleCheckpoint.PARENT_NAME);
    }
    for (String name : names) {
      try (InputStream input = requireNonNull(getClass().getResourceAsStream(directory + name))) {
        store.writeObject(name, input.readAllBytes());
      }
    }

    assertThat(SampleCheckpoint.readContent(store)).isEqualTo(SampleCheckpoint.EXPECTED_CONTENT);
  }

  @Test
  void hasStoredSampleOfCurrentManifestVersion() throws IOException {
    String name =
        "/manifest-%d/%s"
            .formatted(ProtocolVersions.MANIFEST_FORMAT, SampleCheckpoint.MANIFEST_NAME);

    try (InputStream input = requireNonNull(getClass().getResourceAsStream(name), name)) {
      assertThat(FileFraming.readVersion(input.readAllBytes()))
          .isEqualTo(ProtocolVersions.MANIFEST_FORMAT);
    }
  }

  @Test
  void rejectsEveryFlippedBitAndEveryTruncation() throws IOException {
    SampleCheckpoint.writeCheckpoint(store);
    for (String name : SampleCheckpoint.NAMES) {
      byte[] original = store.readObject(name);
      for (int index = 0; index < original.length; index++) {
        assertRejected(name, Arrays.copyOf(original, index));
        for (int bit = 0; bit < Byte.SIZE; bit++) {
          byte[] corrupt = original.clone();
          corrupt[index] ^= (byte) (1 << bit);
          assertRejected(name, corrupt);
        }
      }
      store.writeObject(name, original);
    }
  }

  @Test
  void verifiesOutputBlocks() throws IOException {
    SampleCheckpoint.writeCheckpoint(store);
    CheckpointReader reader =
        CheckpointReader.openCheckpoint(store, SampleCheckpoint.MANIFEST_NAME, 2);
    reader.verifyOutput();
    byte[] content = store.readObject(SampleCheckpoint.DELTA_OBJECT_NAME);
    content[(int) reader.getManifest().getObjects(1).getIndexOffset() - 1] ^= 1;
    store.writeObject(SampleCheckpoint.DELTA_OBJECT_NAME, content);

    assertThatThrownBy(new CheckpointReader(store, reader.getManifest())::verifyOutput)
        .isInstanceOf(CorruptCheckpointException.class);
  }

  @Test
  void namesAnUnsupportedFormatVersion() throws IOException {
    SampleCheckpoint.writeCheckpoint(store);
    byte[] manifest = store.readObject(SampleCheckpoint.MANIFEST_NAME);
    manifest[Integer.BYTES] = 9;
    store.writeObject(SampleCheckpoint.MANIFEST_NAME, manifest);

    assertThatThrownBy(() -> SampleCheckpoint.readContent(store))
        .hasMessageContaining("the format version is 9, expected 1 to 6");
  }

  @Test
  void writesACopyOfAReleasedManifestInAVersionThatTheReleaseRefuses() throws IOException {
    var manifests = new ManifestStore(store);

    manifests.writeManifest("copy", Manifest.newBuilder().setFormatVersion(1).build());

    assertThat(store.readObject("copy")[Integer.BYTES]).isEqualTo((byte) 5);
    assertThat(manifests.readManifest("copy").getFormatVersion()).isEqualTo(5);
  }

  @Test
  void rejectsTheManifestOfAnotherCheckpoint() throws IOException {
    SampleCheckpoint.writeCheckpoint(store);

    assertThatThrownBy(
            () -> CheckpointReader.openCheckpoint(store, SampleCheckpoint.MANIFEST_NAME, 3))
        .hasMessageContaining("checkpoint_id is 2, expected 3");
  }

  @Test
  void preservesBlocksAroundTheChunkSize() throws IOException {
    int chunkSize = BlockCodec.CHUNK_SIZE_BYTES;
    List<byte[]> blocks =
        new ArrayList<>(createRandomBlocks(0, 1, chunkSize - 1, chunkSize, chunkSize + 1));
    blocks.add(new byte[10 * chunkSize]);

    assertThat(readBlocks(writeObject(blocks), 0, 1, 2, 3, 4, 5)).containsExactlyElementsOf(blocks);
  }

  @Test
  void coalescesReadsAcrossSmallGapsOnly() throws IOException {
    List<byte[]> blocks =
        createRandomBlocks(100, 100, 100, CheckpointObjectReader.MAX_GAP_BYTES, 100);
    CheckpointObjectReader reader = writeObject(blocks);
    reader.readIndex();
    List<String> readNames = new ArrayList<>();
    store.setReadListener(readNames::add);

    assertThat(readBlocks(reader, 0, 2, 4))
        .containsExactly(blocks.get(0), blocks.get(2), blocks.get(4));
    assertThat(readNames).hasSize(2);
  }

  @Test
  void rejectsAKeyGroupThatTheIndexLacks() throws IOException {
    CheckpointObjectReader reader = writeObject(createRandomBlocks(10));

    assertThatThrownBy(() -> readBlocks(reader, 0, 1))
        .isInstanceOf(CorruptCheckpointException.class);
  }

  @Test
  void parsesCheckpointIdsOfOwnObjectsOnly() {
    assertThat(ObjectNames.parseCheckpointId("a", ObjectNames.getObjectName("a", 12, 3, -1)))
        .hasValue(12);
    assertThat(ObjectNames.parseCheckpointId("a", ObjectNames.getManifestName("a", 12, 3)))
        .hasValue(12);
    assertThat(ObjectNames.parseCheckpointId("a", ObjectNames.getManifestName("ab", 12, 3)))
        .isEmpty();
    assertThat(
            ObjectNames.parseCheckpointId("a", ObjectNames.getManifestName("a", 12, 3) + ".backup"))
        .isEmpty();
  }

  private void assertRejected(String name, byte[] corruptContent) throws IOException {
    store.writeObject(name, corruptContent);
    assertThatThrownBy(() -> SampleCheckpoint.readContent(store))
        .isInstanceOf(CorruptCheckpointException.class)
        .hasMessageContaining(name);
  }

  private List<byte[]> createRandomBlocks(int... sizes) {
    List<byte[]> blocks = IntStream.of(sizes).mapToObj(byte[]::new).toList();
    blocks.forEach(random::nextBytes);
    return blocks;
  }

  /** Writes each block as the key group of its index. */
  private CheckpointObjectReader writeObject(List<byte[]> blocks) throws IOException {
    try (var writer = new CheckpointObjectWriter(store, "object", 1)) {
      for (int index = 0; index < blocks.size(); index++) {
        writer.writeStateBlock(
            "stage",
            index,
            true,
            BlockContent.wrapArray(blocks.get(index)),
            blocks.get(index).length);
      }
      CheckpointObject object = writer.commitObject();
      return new CheckpointObjectReader(store, object);
    }
  }

  private static List<byte[]> readBlocks(CheckpointObjectReader reader, int... keyGroups)
      throws IOException {
    var selected = new BitSet();
    IntStream.of(keyGroups).forEach(selected::set);
    List<byte[]> blocks = new ArrayList<>();
    reader.readStateBlocks(
        "stage", selected, (_, _, content) -> blocks.add(content.readAllBytes()));
    return blocks;
  }
}
