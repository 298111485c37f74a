package io.keyflow.client;

/** The result of {@link StateView#subscribe}. Thread-safe. */
public interface Subscription extends AutoCloseable {
  /** Ends the subscription. Only a call of its listener that is in progress can follow. */
  @Override
  void close();
}
