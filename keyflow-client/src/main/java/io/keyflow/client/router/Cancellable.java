package io.keyflow.client.router;

/** A timer or subscription. Cancelling one that has ended has no effect. */
@FunctionalInterface
public interface Cancellable {
  Cancellable NONE = () -> {};

  void cancel();
}
