package io.keyflow.query.subscription;

import io.keyflow.query.execution.AnswerEncoder;

/** Encodes the messages of a connection's subscriptions. Confined to its event loop. */
public interface PushWriter {
  void writeAnswer(Subscription subscription, AnswerEncoder envelope);

  /** Writes a message up to its envelope, which the connection then sends in chunks. */
  void startAnswer(Subscription subscription, int envelopeBytes);

  /** Reports that the key's view fails at present. The subscription continues. */
  void writeFailure(Subscription subscription, String message);

  /** Reports that the client must subscribe at another node. Called outside of turns too. */
  void sendEnd(Subscription subscription);
}
