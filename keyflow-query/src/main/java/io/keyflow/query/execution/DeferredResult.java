package io.keyflow.query.execution;

import io.keyflow.query.backend.ReadWait;
import io.keyflow.routing.WorkerLocation;
import io.netty.buffer.Unpooled;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The result of a query that ended outside its event loop. Immutable. */
public final class DeferredResult implements QueryResult {
  private static final byte[] NO_ENVELOPE = {};

  private final Outcome outcome;
  private final @Nullable WorkerLocation owner;
  private final String errorMessage;
  private final @Nullable ReadWait wait;
  private final byte[] envelope;
  private final long attempt;
  private final long version;
  private final boolean hasTableLookup;
  private final long tableValueChecksum;

  private DeferredResult(
      Outcome outcome,
      @Nullable WorkerLocation owner,
      String errorMessage,
      @Nullable ReadWait wait) {
    this.wait = wait;
    this.outcome = outcome;
    this.owner = owner;
    this.errorMessage = errorMessage;
    envelope = NO_ENVELOPE;
    attempt = 0;
    version = 0;
    hasTableLookup = false;
    tableValueChecksum = 0;
  }

  private DeferredResult(QueryResult answer, byte[] envelope) {
    outcome = answer.getOutcome();
    owner = null;
    wait = null;
    errorMessage = "";
    this.envelope = envelope;
    attempt = answer.getAttempt();
    version = answer.getVersion();
    hasTableLookup = answer.hasTableLookup();
    tableValueChecksum = answer.getTableValueChecksum();
  }

  public static DeferredResult ofError(Outcome outcome, String message) {
    return new DeferredResult(outcome, null, message, null);
  }

  /** Copies the result of the latest query of {@code executor}. */
  static DeferredResult copyFrom(QueryExecutor executor) {
    Outcome outcome = executor.getOutcome();
    if (outcome == Outcome.REDIRECTED) {
      return new DeferredResult(outcome, executor.getOwner(), "", null);
    }
    if (!executor.isAnswer()) {
      return new DeferredResult(outcome, null, executor.getErrorMessage(), executor.getWait());
    }
    var envelope = new byte[executor.getEnvelope().getLength()];
    executor.getEnvelope().writeTo(Unpooled.wrappedBuffer(envelope).clear());
    return new DeferredResult(executor, envelope);
  }

  @Override
  public Outcome getOutcome() {
    return outcome;
  }

  @Override
  public long getAttempt() {
    return attempt;
  }

  @Override
  public long getVersion() {
    return version;
  }

  @Override
  public boolean hasTableLookup() {
    return hasTableLookup;
  }

  @Override
  public long getTableValueChecksum() {
    return tableValueChecksum;
  }

  @Override
  public WorkerLocation getOwner() {
    return Objects.requireNonNull(owner, "The query was not redirected");
  }

  @Override
  public String getErrorMessage() {
    return errorMessage;
  }

  /** Returns what the query must wait for, in which case this is not its final result. */
  @Nullable ReadWait getWait() {
    return wait;
  }

  /** Returns the envelope of an answer, and otherwise an empty array. Do not modify it. */
  public byte[] getEnvelope() {
    return envelope;
  }
}
