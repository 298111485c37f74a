package io.keyflow.api.connector;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Durable storage of immutable objects. Names are relative paths with {@code /} as the separator.
 *
 * <p>Thread ownership: thread-safe. Every method may block.
 */
public interface CheckpointStore extends Closeable {
  /** An entry of a listing. */
  record ObjectInfo(String name, long sizeBytes) {}

  /** Part of a listing. {@code nextPageToken} is null on the last page. */
  record ObjectPage(List<ObjectInfo> objects, @Nullable String nextPageToken) {}

  /**
   * Starts to write an object. An existing object of that name is replaced atomically on commit.
   */
  ObjectUpload createObject(String name) throws IOException;

  /**
   * Streams {@code length} bytes from {@code offset}, or fewer if the object ends first.
   *
   * @throws NoSuchFileException if the object does not exist
   */
  InputStream openRange(String name, long offset, long length) throws IOException;

  /**
   * Returns the size of an object in bytes.
   *
   * @throws NoSuchFileException if the object does not exist
   */
  long getObjectSize(String name) throws IOException;

  /**
   * Lists committed objects whose names start with {@code prefix}, in name order. The first page
   * has a null token.
   */
  ObjectPage listObjects(String prefix, @Nullable String pageToken) throws IOException;

  /** Deletes an object if it exists. */
  void deleteObject(String name) throws IOException;

  /**
   * Returns the bytes that this instance's uploads have passed to the store so far. It rises while
   * a call blocks, which tells a slow upload from a stalled one. Does not block.
   */
  default long getWrittenBytes() {
    return 0;
  }

  /** Durably writes a small object. */
  default void writeObject(String name, byte[] content) throws IOException {
    try (ObjectUpload upload = createObject(name)) {
      upload.write(content, 0, content.length);
      upload.commit();
    }
  }

  /** Reads a small object entirely. */
  default byte[] readObject(String name) throws IOException {
    try (InputStream input = openRange(name, 0, getObjectSize(name))) {
      return input.readAllBytes();
    }
  }

  /** Returns the entries of all pages of {@link #listObjects}. */
  default List<ObjectInfo> listAllObjects(String prefix) throws IOException {
    List<ObjectInfo> objects = new ArrayList<>();
    String pageToken = null;
    do {
      ObjectPage page = listObjects(prefix, pageToken);
      objects.addAll(page.objects());
      pageToken = page.nextPageToken();
    } while (pageToken != null);
    return objects;
  }

  /** Returns the entries of {@link #listAllObjects} whose names sort after {@code startName}. */
  default List<ObjectInfo> listObjectsAfter(String prefix, String startName) throws IOException {
    return listAllObjects(prefix).stream()
        .filter(object -> object.name().compareTo(startName) > 0)
        .toList();
  }

  @Override
  default void close() throws IOException {}
}
