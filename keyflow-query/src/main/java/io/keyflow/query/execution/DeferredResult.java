package io.keyflow.query.execution;

import io.keyflow.query.backend.ReadWait;
import io.keyflow.routing.WorkerLocation;
import io.netty.buffer.Unpooled;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The result of a query that ended outside its event loop. Immutable. */
public final class DeferredResult implements QueryResult {
  private static final byte[] NO_ENVELOPE = {};

  private final Outcome outcome;
  private final @Nullable WorkerLocation owner;
  private final String errorMessage;
  private final @Nullable ReadWait wait;
  private final byte[] envelope;
  private final int envelopeLength;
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
    envelopeLength = 0;
    attempt = 0;
    version = 0;
    hasTableLookup = false;
    tableValueChecksum = 0;
  }

  private DeferredResult(QueryExecutor answer, byte[] envelope) {
    outcome = answer.getOutcome();
    owner = null;
    wait = null;
    errorMessage = "";
    this.envelope = envelope;
    envelopeLength = answer.getEnvelope().getLength();
    attempt = answer.getAttempt();
    version = answer.getVersion();
    hasTableLookup = answer.hasTableLookup();
    tableValueChecksum = answer.getTableValueChecksum();
  }

  public static DeferredResult ofError(Outcome outcome, String message) {
    return new DeferredResult(outcome, null, message, null);
  }

  /** Copies the result of the latest query of {@code executor}. */
  static DeferredResult copyFrom(QueryExecutor executor, IntFunction<byte[]> arrayAllocator) {
    Outcome outcome = executor.getOutcome();
    if (outcome == Outcome.REDIRECTED) {
      return new DeferredResult(outcome, executor.getOwner(), "", null);
    }
    if (!executor.isAnswer()) {
      return new DeferredResult(outcome, null, executor.getErrorMessage(), executor.getWait());
    }
    byte[] envelope = arrayAllocator.apply(executor.getEnvelope().getLength());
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

  /** Returns 0 unless the result is an answer. */
  public int getEnvelopeLength() {
    return envelopeLength;
  }

  /** Returns an array that starts with the envelope, until the reply is released. */
  byte[] getEnvelopeArray() {
    return envelope;
  }
}
