package io.keyflow.bench.chaos;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Limits the total rate of a plain-HTTP S3 server, and counts its requests. It prints its endpoint,
 * and then the counts of each second. Thread-safe.
 */
public final class SlowStoreProxy implements S3FaultProxy.Traffic {
  /** A client waits for each response, so a request starts at the start of a chunk. */
  private static final Pattern REQUEST_LINE =
      Pattern.compile("(GET|HEAD|PUT|POST|DELETE) /(\\S*) HTTP/1\\.1");

  private static final int MAX_REQUEST_LINE_BYTES = 2048;

  private final long bytesPerSecond;
  private final long requestsPerSecond;
  private final Map<String, Long> counts = new TreeMap<>();
  private long busyUntilNanos = System.nanoTime();

  private SlowStoreProxy(long bytesPerSecond, long requestsPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
    this.requestsPerSecond = requestsPerSecond;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length != 3) {
      throw new IllegalArgumentException(
          "Expected the arguments SERVER_URL BYTES_PER_SECOND REQUESTS_PER_SECOND");
    }
    var limiter = new SlowStoreProxy(Long.parseLong(arguments[1]), Long.parseLong(arguments[2]));
    try (var proxy = new S3FaultProxy(URI.create(arguments[0]), limiter)) {
      System.out.println(proxy.getEndpoint());
      while (true) {
        Thread.sleep(Duration.ofSeconds(1));
        System.out.println(System.currentTimeMillis() + " " + limiter.takeCounts());
      }
    }
  }

  @Override
  public void acceptChunk(boolean isRequest, byte[] chunk, int length) throws InterruptedException {
    long delayNanos =
        reserveTime(isRequest ? "written_bytes" : "read_bytes", length, bytesPerSecond);
    if (isRequest) {
      Matcher line =
          REQUEST_LINE.matcher(
              new String(chunk, 0, Math.min(length, MAX_REQUEST_LINE_BYTES), ISO_8859_1));
      if (line.lookingAt()) {
        delayNanos =
            reserveTime(
                String.valueOf(line.group(2)).contains("list-type=")
                    ? "LIST"
                    : String.valueOf(line.group(1)),
                1,
                requestsPerSecond);
      }
    }
    if (delayNanos > 0) {
      Thread.sleep(Duration.ofNanos(delayNanos));
    }
  }

  /**
   * Bytes and requests share the server's time. Returns the delay until the reserved time begins.
   */
  private synchronized long reserveTime(String counterName, long count, long countPerSecond) {
    counts.merge(counterName, count, Long::sum);
    long nowNanos = System.nanoTime();
    long startNanos = Math.max(nowNanos, busyUntilNanos);
    busyUntilNanos = startNanos + Duration.ofSeconds(count).toNanos() / countPerSecond;
    return startNanos - nowNanos;
  }

  private synchronized Map<String, Long> takeCounts() {
    Map<String, Long> taken = new TreeMap<>(counts);
    counts.clear();
    return taken;
  }
}
