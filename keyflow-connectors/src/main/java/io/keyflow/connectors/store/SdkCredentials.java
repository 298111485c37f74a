package io.keyflow.connectors.store;

import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;

/**
 * The SDK's default credentials providers. They load classes by the context class loader, which on
 * a node is the job's and may have another copy of the SDK. Thread-safe.
 */
final class SdkCredentials implements AwsCredentialsProvider, AutoCloseable {
  private final DefaultCredentialsProvider providers = DefaultCredentialsProvider.builder().build();

  /** Calls {@code action} with the SDK's own loader as the context class loader. */
  static <T> T callWithSdkLoader(Supplier<T> action) {
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(DefaultCredentialsProvider.class.getClassLoader());
    try {
      return action.get();
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }

  @Override
  public AwsCredentials resolveCredentials() {
    return callWithSdkLoader(providers::resolveCredentials);
  }

  @Override
  public void close() {
    providers.close();
  }
}
