package io.keyflow.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.connector.SplitUnavailableException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * An open file, as of the moment when it was opened, to which a writer may be appending.
 *
 * <p>A last line without a newline is readable if it is a complete JSON object or array. Otherwise
 * the writer may be in the middle of it, however long ago the file was modified.
 */
final class JsonLinesFile implements Closeable {
  static final int MAX_LINE_BYTES = 16 << 20;

  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
  private static final int SCAN_BYTES = 8192;
  private static final JsonFactory JSON_FACTORY = new JsonFactory();

  /** Changes when the file is written or replaced. */
  record Version(long size, Instant modificationTime, @Nullable Object fileKey) {}

  private final Path path;
  private final Version version;
  private final long size;
  private final FileChannel channel;

  JsonLinesFile(Path path) throws IOException {
    this.path = path;
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    this.size = attributes.size();
    this.version =
        new Version(size, attributes.lastModifiedTime().toInstant(), attributes.fileKey());
    this.channel = FileChannel.open(path);
  }

  /** Opens the file of split {@code splitId} of the source at {@code sourcePath}. */
  static JsonLinesFile openSplit(Path sourcePath, String splitId) throws IOException {
    return new JsonLinesFile(FileNames.resolveSplit(sourcePath, splitId));
  }

  Version getVersion() {
    return version;
  }

  long getSize() {
    return size;
  }

  /** Returns the offset after the byte order mark, or 0 if there is none. */
  long findContentStart() throws IOException {
    return findContentStart(readRange(0, Math.min(size, BYTE_ORDER_MARK.length)));
  }

  static int findContentStart(byte[] firstBytes) {
    return Arrays.equals(Arrays.copyOf(firstBytes, BYTE_ORDER_MARK.length), BYTE_ORDER_MARK)
        ? BYTE_ORDER_MARK.length
        : 0;
  }

  /** Returns the offset after the last readable line. */
  long findReadableEnd() throws IOException {
    long lastLineStart = findLastLineStart();
    boolean isReadable =
        lastLineStart == size
            || (size - lastLineStart <= MAX_LINE_BYTES
                && isCompleteContainer(readRange(lastLineStart, size)));
    return isReadable ? size : lastLineStart;
  }

  /** Returns the offset of the first newline from {@code startOffset}, or the file size. */
  long findLineEnd(long startOffset) throws IOException {
    return findByte(startOffset, value -> value == '\n');
  }

  /** Returns the offset of the second line that is not blank, or the file size. */
  long findSecondLineStart() throws IOException {
    return findNonBlank(findLineEnd(findNonBlank(findContentStart())));
  }

  /**
   * Returns the offset of the first byte from {@code startOffset} that is not whitespace, or the
   * file size.
   */
  long findNonBlank(long startOffset) throws IOException {
    return findByte(startOffset, value -> !isWhitespace(value));
  }

  /** Returns whether text follows {@code readableEnd}, a result of {@link #findReadableEnd}. */
  boolean hasPartialLine(long readableEnd) throws IOException {
    return readableEnd < size && findNonBlank(Math.max(readableEnd, findContentStart())) < size;
  }

  String describePartialLine(long lineOffset) {
    return "The last line of file %s, at offset %d, has no newline and is no complete JSON object or array. A CR alone does not end a line. If its writer has finished, append a newline"
        .formatted(path, lineOffset);
  }

  /**
   * Returns a digest of the start of the first non-blank line, or empty if no such line is readable
   * yet.
   */
  Optional<String> computeIdentity() throws IOException {
    long startOffset = findNonBlank(findContentStart());
    long endOffset = findByte(startOffset, value -> value == '\n' || value == '\r');
    if (endOffset == size && findReadableEnd() <= startOffset) {
      return Optional.empty();
    }
    return Optional.of(
        UUID.nameUUIDFromBytes(
                readRange(startOffset, Math.min(endOffset, startOffset + SCAN_BYTES)))
            .toString());
  }

  byte[] readRange(long startOffset, long endOffset) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(endOffset - startOffset));
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, startOffset + buffer.position()) < 0) {
        throw new SplitUnavailableException(
            "File %s was truncated below offset %d".formatted(path, endOffset));
      }
    }
    return buffer.array();
  }

  static boolean isWhitespace(int value) {
    return value == ' ' || value == '\t' || value == '\r' || value == '\n';
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private long findByte(long startOffset, IntPredicate predicate) throws IOException {
    for (long offset = startOffset; offset < size; offset += SCAN_BYTES) {
      byte[] bytes = readRange(offset, Math.min(size, offset + SCAN_BYTES));
      for (int index = 0; index < bytes.length; index++) {
        if (predicate.test(bytes[index])) {
          return offset + index;
        }
      }
    }
    return size;
  }

  private long findLastLineStart() throws IOException {
    for (long endOffset = size; endOffset > 0; endOffset -= SCAN_BYTES) {
      long startOffset = Math.max(0, endOffset - SCAN_BYTES);
      byte[] bytes = readRange(startOffset, endOffset);
      for (int index = bytes.length - 1; index >= 0; index--) {
        if (bytes[index] == '\n') {
          return startOffset + index + 1;
        }
      }
    }
    return 0;
  }

  private static boolean isCompleteContainer(byte[] line) {
    try (JsonParser parser = JSON_FACTORY.createParser(ObjectReadContext.empty(), line)) {
      JsonToken token = parser.nextToken();
      parser.skipChildren();
      return token != null && token.isStructStart() && parser.nextToken() == null;
    } catch (JacksonException _) {
      return false;
    }
  }
}
