package io.keyflow.worker.shuffle;

/** The role of a link, which decides when it sends partly filled batches. */
enum LinkKind {
  /** A link of the mesh or of the two-hop exchange, which have no rounds. */
  DIRECT(0),
  /** From a worker to a gateway of its machine. */
  GATHER(0.2),
  /** From a gateway to one of another machine. */
  REMOTE(0.33),
  /** From a gateway to a worker of its machine. */
  SCATTER(0.67);

  private final double phase;

  LinkKind(double phase) {
    this.phase = phase;
  }

  /** Returns the share of each of the {@link Rounds} by which the link has sent. */
  double getPhase() {
    return phase;
  }
}
