package io.keyflow.connectors.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.ObjectUpload;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior that every checkpoint store has. */
abstract class CheckpointStoreContract {
  abstract CheckpointStore getStore();

  static byte[] createContent(int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    new Random(sizeBytes).nextBytes(content);
    return content;
  }

  List<String> listNames(String prefix) throws IOException {
    return getStore().listAllObjects(prefix).stream()
        .map(CheckpointStore.ObjectInfo::name)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, S3Upload.PART_SIZE_BYTES, 2 * S3Upload.PART_SIZE_BYTES + 1})
  void readsWhatWasWritten(int sizeBytes) throws IOException {
    byte[] content = createContent(sizeBytes);

    getStore().writeObject("a/b", content);

    assertThat(getStore().getObjectSize("a/b")).isEqualTo(sizeBytes);
    assertThat(Arrays.mismatch(getStore().readObject("a/b"), content)).isEqualTo(-1);
  }

  @Test
  void rangeEndsAtItsLengthOrAtTheEndOfTheObject() throws IOException {
    getStore().writeObject("digits", "0123456789".getBytes(UTF_8));

    assertThat(readRange(2, 3)).isEqualTo("234");
    assertThat(readRange(8, 5)).isEqualTo("89");
    assertThat(readRange(8, Long.MAX_VALUE)).isEqualTo("89");
    assertThat(readRange(3, 0)).isEmpty();
    assertThat(readRange(10, 1)).isEmpty();
  }

  @Test
  void listsOnlyTheNamesAfterAStartName() throws IOException {
    for (String name : List.of("a/1-x", "a/2-x", "a/3-x", "b/4-x")) {
      getStore().writeObject(name, new byte[1]);
    }

    assertThat(getStore().listObjectsAfter("a/", "a/2-"))
        .extracting(CheckpointStore.ObjectInfo::name)
        .containsExactly("a/2-x", "a/3-x");
  }

  @Test
  void uncommittedUploadLeavesTheExistingObject() throws IOException {
    getStore().writeObject("object", new byte[] {1});
    byte[] content = createContent(S3Upload.PART_SIZE_BYTES + 1);

    try (ObjectUpload upload = getStore().createObject("object")) {
      upload.write(content, 0, content.length);
      assertThat(getStore().readObject("object")).containsExactly(1);
    }

    assertThat(getStore().readObject("object")).containsExactly(1);
    assertThat(listNames("")).containsExactly("object");
  }

  @Test
  void deletedObjectDoesNotExist() throws IOException {
    getStore().writeObject("a/b", new byte[1]);

    getStore().deleteObject("a/b");
    getStore().deleteObject("a/b");

    assertThat(listNames("a/")).isEmpty();
    assertThatThrownBy(() -> getStore().getObjectSize("a/b"))
        .isInstanceOf(NoSuchFileException.class);
    assertThatThrownBy(() -> getStore().openRange("a/b", 0, 1))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void listsByPrefixInNameOrder() throws IOException {
    for (String name : List.of("a/12", "a/2", "a/1/x", "ab", "a/11")) {
      getStore().writeObject(name, new byte[1]);
    }

    assertThat(listNames("a/1")).containsExactly("a/1/x", "a/11", "a/12");
  }

  private String readRange(long offset, long length) throws IOException {
    try (InputStream input = getStore().openRange("digits", offset, length)) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }
}
