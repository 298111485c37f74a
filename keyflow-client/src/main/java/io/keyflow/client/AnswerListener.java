package io.keyflow.client;

/** Receives the answers of a subscription on an I/O thread, so its methods must not block. */
@FunctionalInterface
public interface AnswerListener<T> {
  /** Receives the key's current answer, and then one after each change or group of changes. */
  void onAnswer(Answer<T> answer);

  /**
   * Reports that the last answer may be outdated: the view fails, the key is held, or the cluster
   * has not answered within the client's timeout. The subscription continues to retry, and calls
   * {@link #onAnswer} when it succeeds. The default logs a warning.
   */
  default void onError(KeyflowException error) {
    System.getLogger(AnswerListener.class.getName())
        .log(System.Logger.Level.WARNING, String.valueOf(error.getMessage()));
  }
}
