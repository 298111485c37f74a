package io.keyflow.client.router;

import java.util.List;

/** Receives exactly one outcome of a query, on the router's thread. Must not call the router. */
public interface QueryListener {
  /** Receives one answer per key, in key order and all of the same attempt. */
  void onAnswers(List<Envelope> answers);

  void onTimeout(String cause);

  /** The query failed for a cause that a retry cannot remove. */
  void onRejection(String cause);
}
