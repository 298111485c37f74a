package io.keyflow.connectors.store;

import java.time.Duration;
import java.util.function.LongConsumer;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.utils.AttributeMap;

/**
 * Gives writes a timeout of their own. The SDK sets the socket timeout per connection pool.
 * Thread-safe.
 */
record S3HttpClient(
    SdkHttpClient readClient,
    SdkHttpClient writeClient,
    AdaptiveWriteTimeout writeTimeout,
    LongConsumer progressListener)
    implements SdkHttpClient {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_CONNECTION_COUNT = 128;

  /** The SDK closes a client only if it has built it. */
  record Factory(
      Duration readTimeout, AdaptiveWriteTimeout writeTimeout, LongConsumer progressListener)
      implements SdkHttpClient.Builder<Factory> {
    @Override
    public SdkHttpClient buildWithDefaults(AttributeMap defaults) {
      return new S3HttpClient(
          createClient(readTimeout, defaults),
          createClient(writeTimeout.getUpperBound(), defaults),
          writeTimeout,
          progressListener);
    }
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    SdkHttpMethod method = request.httpRequest().method();
    boolean isWrite = method == SdkHttpMethod.PUT || method == SdkHttpMethod.POST;
    return isWrite
        ? new MonitoredWrite(writeClient, readClient, request, writeTimeout, progressListener)
        : readClient.prepareRequest(request);
  }

  @Override
  public String clientName() {
    return readClient.clientName();
  }

  @Override
  public void close() {
    try (readClient) {
      writeClient.close();
    }
  }

  private static SdkHttpClient createClient(Duration socketTimeout, AttributeMap defaults) {
    return Apache5HttpClient.builder()
        .connectionTimeout(CONNECT_TIMEOUT)
        .socketTimeout(socketTimeout)
        .expectContinueEnabled(false)
        .maxConnections(MAX_CONNECTION_COUNT)
        .buildWithDefaults(defaults);
  }
}
