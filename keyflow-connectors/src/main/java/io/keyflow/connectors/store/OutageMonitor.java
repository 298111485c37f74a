package io.keyflow.connectors.store;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * Tells a write that an outage has dropped from one that a slow store still processes. It sends
 * unsigned HEAD requests beside the write, for which a reply of any status counts. An outage has
 * ended when one of them got no reply and a later one gets a fast reply.
 *
 * @param interval between two requests, and the longest time of a fast reply
 */
record OutageMonitor(SdkHttpClient client, URI uri, Duration interval) {
  /** Blocks while {@code isWriting} holds, and returns true as soon as an outage has ended. */
  boolean awaitEndOfOutage(BooleanSupplier isWriting) {
    boolean hasFailed = false;
    while (isWriting.getAsBoolean()) {
      long startNanos = System.nanoTime();
      if (!sendProbe()) {
        hasFailed = true;
      } else if (hasFailed && System.nanoTime() - startNanos < interval.toNanos()) {
        return true;
      }
      LockSupport.parkNanos(interval.toNanos());
    }
    return false;
  }

  private boolean sendProbe() {
    SdkHttpRequest request =
        SdkHttpRequest.builder().uri(uri).clearQueryParameters().method(SdkHttpMethod.HEAD).build();
    try (InputStream _ =
        client
            .prepareRequest(HttpExecuteRequest.builder().request(request).build())
            .call()
            .responseBody()
            .orElse(null)) {
      return true;
    } catch (IOException | RuntimeException _) {
      return false;
    }
  }
}
