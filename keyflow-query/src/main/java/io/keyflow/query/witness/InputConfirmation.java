package io.keyflow.query.witness;

/**
 * Tracks for which part of one connection's input the lease is confirmed. A confirmation covers
 * only the requests that began to arrive before it was requested. Sizes and positions are in any
 * one unit, such as bytes or requests.
 *
 * <p>Thread ownership: the connection's event loop.
 */
public final class InputConfirmation {
  /** What the connection does with its next query. */
  public enum Decision {
    READ,
    REFUSE,
    WAIT
  }

  private final LeaseConfirmer confirmer;
  private final Runnable flushRequester;
  private final Runnable resultListener;
  private final WitnessClock clientClock = new WitnessClock();
  private boolean isClientWitness;
  private long receivedPosition;
  private long requestedPosition;
  private long decidedPosition;
  private long confirmedPosition;

  /**
   * Creates the state of a new connection.
   *
   * @param flushRequester causes a call of {@link LeaseConfirmer#flushRequest}
   * @param resultListener called when a query that had to wait should be checked again
   */
  public InputConfirmation(
      LeaseConfirmer confirmer, Runnable flushRequester, Runnable resultListener) {
    this.confirmer = confirmer;
    this.flushRequester = flushRequester;
    this.resultListener = resultListener;
  }

  /** Returns whether the client's clock counts from now on, for this connection only. */
  public boolean registerClient(long bootId, boolean hasOtherAddress, long readingNanos) {
    isClientWitness = confirmer.isWitness(bootId, hasOtherAddress);
    var _ = applyClientReading(readingNanos);
    return isClientWitness;
  }

  /** Returns whether the reading that a query carries confirms the lease for that query. */
  public boolean applyClientReading(long readingNanos) {
    return isClientWitness && confirmer.applyReading(clientClock, readingNanos);
  }

  /** Records new input. Behind a waiting query, its own round trip starts at once. */
  public void addInput(int size) {
    receivedPosition += size;
    if (decidedPosition < requestedPosition && !isClientWitness) {
      requestConfirmation();
    }
  }

  /**
   * Decides about a query that no client reading confirms.
   *
   * @param unansweredSize the input from the start of the query's request on
   */
  public Decision checkQuery(int unansweredSize) {
    long position = receivedPosition - Math.max(unansweredSize, 1);
    if (position < confirmedPosition || !confirmer.needsWitness()) {
      return Decision.READ;
    }
    if (position < decidedPosition || !confirmer.isHeldByLocalClock()) {
      return Decision.REFUSE;
    }
    requestConfirmation();
    return Decision.WAIT;
  }

  /**
   * Lets the refused input be confirmed again. Call it when its query waits for a recovery, which
   * has ended the lease that the witness was asked about.
   */
  public void forgetRefusal() {
    if (decidedPosition == requestedPosition) {
      decidedPosition = confirmedPosition;
      requestedPosition = confirmedPosition;
    }
  }

  private void requestConfirmation() {
    long endPosition = receivedPosition;
    if (requestedPosition == endPosition) {
      return;
    }
    requestedPosition = endPosition;
    confirmer.confirmLease(
        isConfirmed -> {
          decidedPosition = endPosition;
          if (isConfirmed) {
            confirmedPosition = endPosition;
          }
          resultListener.run();
        });
    flushRequester.run();
  }
}
