package io.keyflow.connectors.store;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * One attempt of an S3 write. It is aborted when it has made no progress for the timeout, however
 * long it has run, and the SDK then retries it.
 *
 * <p>Thread ownership: one thread calls it, and a timer thread reads its volatile fields.
 */
final class MonitoredWrite implements ExecutableHttpRequest {
  private static final Logger LOG = LoggerFactory.getLogger(MonitoredWrite.class);

  private final ExecutableHttpRequest delegate;
  private final AdaptiveWriteTimeout timeout;
  private final OutageMonitor outageMonitor;
  private final long timeoutNanos;
  private final LongConsumer progressListener;
  private volatile long progressNanos = System.nanoTime();
  private volatile boolean isExpired;
  private volatile boolean isDropped;
  private volatile CompletableFuture<Boolean> timer = new CompletableFuture<>();
  private volatile boolean isFinished;
  private long maxStallNanos;

  /** {@code progressListener} receives the size of each chunk that passes to the socket. */
  MonitoredWrite(
      SdkHttpClient client,
      SdkHttpClient probeClient,
      HttpExecuteRequest request,
      AdaptiveWriteTimeout timeout,
      LongConsumer progressListener) {
    this.timeout = timeout;
    this.outageMonitor =
        new OutageMonitor(probeClient, request.httpRequest().getUri(), timeout.getProbeInterval());
    this.timeoutNanos = timeout.getTimeoutNanos();
    this.progressListener = progressListener;
    HttpExecuteRequest.Builder monitored =
        HttpExecuteRequest.builder().request(request.httpRequest());
    request
        .contentStreamProvider()
        .ifPresent(
            body -> monitored.contentStreamProvider(() -> new MonitoredStream(body.newStream())));
    this.delegate = client.prepareRequest(monitored.build());
  }

  @Override
  public HttpExecuteResponse call() throws IOException {
    checkProgress();
    if (timeout.hasLatestRequestExpired()) {
      Thread.ofVirtual().name("s3-outage-monitor").start(this::abortAfterOutage);
    }
    try {
      HttpExecuteResponse response = bufferBody(delegate.call());
      recordProgress();
      timeout.recordReply(maxStallNanos);
      return response;
    } catch (IOException | RuntimeException e) {
      if (isDropped) {
        throw new SocketTimeoutException(
            "An S3 write got no reply during an outage that has ended");
      }
      if (!isExpired) {
        throw e;
      }
      timeout.recordExpiry(timeoutNanos);
      String message =
          "An S3 write made no progress for %d ms".formatted(NANOSECONDS.toMillis(timeoutNanos));
      // The retries can outlast checkpoint.timeout, and a cancelled upload reports no failure.
      LOG.warn("{}", message);
      throw new SocketTimeoutException(message);
    } finally {
      isFinished = true;
      timer.cancel(false);
    }
  }

  @Override
  public void abort() {
    delegate.abort();
  }

  /** The reply is small, but S3 sends white space in it while it completes a multipart upload. */
  private HttpExecuteResponse bufferBody(HttpExecuteResponse response) throws IOException {
    if (response.responseBody().isEmpty()) {
      return response;
    }
    try (var body = new MonitoredStream(response.responseBody().get())) {
      return HttpExecuteResponse.builder()
          .response(response.httpResponse())
          .responseBody(AbortableInputStream.create(new ByteArrayInputStream(body.readAllBytes())))
          .build();
    }
  }

  private void abortAfterOutage() {
    if (outageMonitor.awaitEndOfOutage(() -> !isFinished) && !isFinished) {
      isDropped = true;
      abort();
    }
  }

  private void checkProgress() {
    if (isFinished) {
      return;
    }
    long remainingNanos = progressNanos + timeoutNanos - System.nanoTime();
    if (remainingNanos > 0) {
      timer = new CompletableFuture<Boolean>().completeOnTimeout(true, remainingNanos, NANOSECONDS);
      var _ = timer.thenRunAsync(this::checkProgress);
    } else {
      isExpired = true;
      abort();
    }
  }

  private void recordProgress() {
    long nowNanos = System.nanoTime();
    maxStallNanos = Math.max(maxStallNanos, nowNanos - progressNanos);
    progressNanos = nowNanos;
  }

  private final class MonitoredStream extends FilterInputStream {
    MonitoredStream(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] array, int offset, int length) throws IOException {
      int readBytes = super.read(array, offset, length);
      recordProgress();
      progressListener.accept(Math.max(0, readBytes));
      return readBytes;
    }
  }
}
