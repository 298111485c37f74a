package io.keyflow.query;

import static io.keyflow.runtime.config.ConfigException.checkSetting;

import io.keyflow.query.execution.ReadLimits;
import io.keyflow.runtime.config.ByteSize;
import io.keyflow.runtime.config.Setting;
import java.time.Duration;
import java.util.List;

/** The {@code query} section. */
public record QueryConfig(
    @Setting(
            defaultValue = "0",
            description =
                "Event loop threads that answer queries. 0 selects one per 8 cores, and at least one. Each slow view gets as many more.")
        int threadCount,
    @Setting(
            defaultValue = "epoll",
            description =
                "Socket interface: `epoll` or `nio`. A platform without epoll uses `nio`.")
        SocketApi socketApi,
    @Setting(
            defaultValue = "true",
            description =
                "Asks Linux 6.12 or later to run a query thread as soon as it wakes up, ahead of busy threads.")
        boolean shortTimeSlice,
    @Setting(
            defaultValue = "10000",
            description =
                "Open RESP and HTTP connections per node. A further one replaces an idle one, or else gets a retryable error.")
        int maxConnections,
    @Setting(
            defaultValue = "64MiB",
            description =
                "Memory for unread replies and unanswered requests of all clients, and at most an eighth of the heap. Beyond it, the connection that holds the most is closed. Replies over 64 KiB have as much again, and wait for it.")
        ByteSize maxBufferedSize,
    @Setting(
            defaultValue = "64MiB",
            description =
                "State that one read may decode, and JSON that it may return. A sixteenth of the heap applies if that is less.")
        ByteSize maxReadSize,
    @Setting(
            defaultValue = "1s",
            description =
                "CPU time and blocked time after which a read fails. A read of over 1 MiB gets ten times as much.")
        Duration viewTimeout,
    @Setting(
            defaultValue = "500ms",
            description =
                "A query that has waited this long for its turn is refused with a retryable error.")
        Duration maxQueueDelay,
    @Setting(
            defaultValue = "30s",
            description =
                "Time for a new connection to authenticate, to complete a request, to resume reading a large reply, and between requests of an HTTP connection.")
        Duration requestTimeout,
    @Setting(
            description =
                "Origins whose pages may read state and locations, such as `https://app.example.com`, or `*`.")
        List<String> corsOrigins,
    @Setting(
            description =
                "DNS names accepted in the HTTP Host header without the `security` section, besides `localhost`, `node.advertised-host` and `node.client-host`.")
        List<String> allowedHosts) {
  private static final int CORES_PER_THREAD = 8;
  private static final long MIN_BUFFERED_BYTES = 1 << 20;
  private static final long MAX_READ_BYTES = 256 << 20;

  private static final int HEAP_BYTES_PER_BUFFERED_BYTE = 8;

  /** A read holds a copy of the state, the decoded objects, the JSON and the reply. */
  private static final int HEAP_BYTES_PER_READ_BYTE = 16;

  public QueryConfig {
    checkSetting(
        threadCount >= 0 && threadCount <= 256, "query.thread-count", threadCount, "0 to 256");
    checkSetting(maxConnections > 0, "query.max-connections", maxConnections, "a positive number");
    checkSetting(
        maxBufferedSize.bytes() >= MIN_BUFFERED_BYTES,
        "query.max-buffered-size",
        maxBufferedSize,
        "at least 1MiB");
    checkSetting(
        maxReadSize.bytes() >= ReadLimits.MAX_MEDIUM_READ_BYTES
            && maxReadSize.bytes() <= MAX_READ_BYTES,
        "query.max-read-size",
        maxReadSize,
        "1MiB to 256MiB");
    checkSetting(
        viewTimeout.isPositive(), "query.view-timeout", viewTimeout, "a positive duration");
    checkSetting(
        maxQueueDelay.isPositive(), "query.max-queue-delay", maxQueueDelay, "a positive duration");
    checkSetting(
        requestTimeout.isPositive(),
        "query.request-timeout",
        requestTimeout,
        "a positive duration");
    for (String origin : corsOrigins) {
      checkSetting(
          origin.matches("\\*|https?://[a-z0-9.:\\[\\]_-]+"),
          "query.cors-origins",
          origin,
          "* or a lower-case scheme://host[:port] without a path");
    }
    corsOrigins = List.copyOf(corsOrigins);
    allowedHosts = List.copyOf(allowedHosts);
  }

  ReadLimits createReadLimits(long maxHeapBytes) {
    return new ReadLimits(
        getEffectiveThreadCount(),
        (int) Math.min(maxReadSize.bytes(), maxHeapBytes / HEAP_BYTES_PER_READ_BYTE),
        getMaxBufferedBytes(maxHeapBytes),
        maxQueueDelay,
        viewTimeout);
  }

  long getMaxBufferedBytes(long maxHeapBytes) {
    return Math.min(maxBufferedSize.bytes(), maxHeapBytes / HEAP_BYTES_PER_BUFFERED_BYTE);
  }

  int getEffectiveThreadCount() {
    return threadCount > 0
        ? threadCount
        : Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_THREAD);
  }
}
