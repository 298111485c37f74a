package io.keyflow.runtime.events;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.keyflow.runtime.SafeText;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * Appends events to {@value #FILE_NAME} on a background thread. Each line has {@code time_ms},
 * {@code node}, {@code sequence} and {@code type}, then the event's fields. {@code sequence} starts
 * at 0 in each process; a gap shows that a full or stalled disk lost events.
 */
public final class FileEventLog implements EventLog {
  public static final String FILE_NAME = "events.jsonl";

  private static final Logger LOG = LoggerFactory.getLogger(FileEventLog.class);
  private static final int MAX_QUEUED_EVENT_COUNT = 16_384;
  private static final long ROTATION_SIZE_BYTES = 256L << 20;

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .addModule(new SimpleModule().addSerializer(String.class, new TextSerializer()))
          .build();

  /** A tool such as {@code jq -r} prints the strings of an event as they are. */
  private static final class TextSerializer extends ValueSerializer<String> {
    @Override
    public void serialize(String text, JsonGenerator generator, SerializationContext context) {
      generator.writeString(SafeText.escapeLine(text));
    }
  }

  private final Path file;
  private final String nodeName;
  private final Executor writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_EVENT_COUNT),
          Thread.ofPlatform().name("event-log").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private long nextSequence;

  /** Confined to the writer thread. */
  private boolean endsWithCompleteLine;

  public FileEventLog(Path dataDirectory, String nodeName) {
    this.file = dataDirectory.resolve(FILE_NAME);
    this.nodeName = nodeName;
  }

  @Override
  public synchronized void recordEvent(String type, Map<String, ?> fields) {
    var event = new LinkedHashMap<String, Object>();
    event.put("time_ms", System.currentTimeMillis());
    event.put("node", nodeName);
    event.put("sequence", nextSequence++);
    event.put("type", type);
    event.putAll(new TreeMap<String, Object>(fields));
    writer.execute(() -> appendLine(JSON.writeValueAsString(event)));
  }

  /** A power loss can leave part of a line or NUL bytes at the end, and so can a full disk. */
  private void truncateIncompleteLine() throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      ByteBuffer lastByte = ByteBuffer.allocate(1);
      long sizeBytes = channel.size();
      while (sizeBytes > 0
          && channel.read(lastByte.clear(), sizeBytes - 1) == 1
          && lastByte.get(0) != '\n') {
        sizeBytes--;
      }
      channel.truncate(sizeBytes);
    }
  }

  private void appendLine(String line) {
    try {
      if (!endsWithCompleteLine && Files.isRegularFile(file)) {
        truncateIncompleteLine();
      }
      endsWithCompleteLine = false;
      Files.write(file, (line + "\n").getBytes(UTF_8), CREATE, APPEND);
      endsWithCompleteLine = true;
      if (Files.size(file) > ROTATION_SIZE_BYTES) {
        Files.move(
            file, file.resolveSibling(FILE_NAME + ".1"), StandardCopyOption.REPLACE_EXISTING);
      }
    } catch (IOException e) {
      LOG.warn("Cannot append to the event log {}: {}", file, e.toString());
    }
  }
}
