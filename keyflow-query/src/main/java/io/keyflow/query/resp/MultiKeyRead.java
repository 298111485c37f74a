package io.keyflow.query.resp;

import io.keyflow.query.execution.DeferredResult;
import io.keyflow.query.execution.Outcome;
import io.keyflow.query.execution.Query;
import io.keyflow.query.execution.QueryBatch;
import io.keyflow.query.execution.QueryExecutor;
import io.keyflow.query.execution.QueryResult;
import io.keyflow.query.execution.ReadPool;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An {@code MGET} or {@code EXISTS} in progress, which may take several turns. Its request stays at
 * the start of the input meanwhile. The reply is buffered, so that it consists of answers of one
 * attempt, or else is one error that a stock client can retry. It starts again in a later attempt.
 *
 * <p>A large reply reserves its memory in the {@link ReadPool} until the socket has accepted it,
 * and does not count against the budget that closes connections.
 *
 * <p>Thread ownership: confined to the connection's event loop.
 */
final class MultiKeyRead {
  private static final int MAX_REPLY_BYTES = 4 << 20;
  private static final int MAX_SMALL_REPLY_BYTES = 256 << 10;
  private static final int MAX_UNRESERVED_BYTES = 16 << 10;

  private final RespWriter writer;
  private final RespWriter envelopes;
  private final ReadPool pool;
  private final boolean returnsEnvelopes;
  private final int requestBytes;

  /** Relative to the start of the request. */
  private final int[] keyOffsets;

  private final int[] keyLengths;
  private int answerCount;
  private int foundCount;
  private long attempt;
  private long reservedBytes;
  private boolean isReservationSmall;
  private @Nullable CompletableFuture<Boolean> pendingReservation;
  private boolean hasFailed;

  /** {@code request} starts at the reader index of its buffer. */
  MultiKeyRead(Command command, RespRequest request, RespWriter writer, ReadPool pool) {
    this.writer = writer;
    this.pool = pool;
    envelopes = new RespWriter(request.getBuffer().alloc());
    returnsEnvelopes = command == Command.MGET;
    requestBytes = request.getSizeBytes();
    keyOffsets = new int[request.getArgumentCount() - 1];
    keyLengths = new int[keyOffsets.length];
    for (int index = 0; index < keyOffsets.length; index++) {
      keyOffsets[index] = request.getOffset(index + 1) - request.getBuffer().readerIndex();
      keyLengths[index] = request.getLength(index + 1);
    }
  }

  /** Adds the queries of up to {@code maxCount} unanswered keys. */
  void collectQueries(ByteBuf input, QueryBatch batch, int maxCount) {
    for (int index = answerCount;
        index < Math.min(keyOffsets.length, answerCount + maxCount);
        index++) {
      batch
          .addQuery()
          .setTarget(
              QueryExecutor.DEFAULT_VIEW_INDEX,
              input,
              input.readerIndex() + keyOffsets[index],
              keyLengths[index]);
    }
  }

  void addResult(Query query, QueryExecutor result) {
    if (acceptResult(query, result, result.getEnvelope().getLength())) {
      envelopes.writeEnvelope(result.getEnvelope());
    }
  }

  /** {@link #addEnvelopeChunk} must follow an answer. */
  void startDeferredResult(Query query, DeferredResult result) {
    if (acceptResult(query, result, result.getEnvelopeLength())) {
      envelopes.startBulkString(result.getEnvelopeLength());
    }
  }

  void addEnvelopeChunk(byte[] envelope, int offset, int length, boolean isLast) {
    if (returnsEnvelopes && !hasFailed && answerCount > 0) {
      envelopes.writeBulkChunk(envelope, offset, length, isLast);
    }
  }

  /** Returns what {@link #applyReservation} must receive before the next key is read, or null. */
  @Nullable CompletableFuture<Boolean> getPendingReservation() {
    return pendingReservation;
  }

  void applyReservation(boolean isGranted) {
    pendingReservation = null;
    if (isGranted) {
      reservedBytes = MAX_REPLY_BYTES;
    } else {
      hasFailed = true;
      writer.writeError(
          "TRYAGAIN",
          "MGET waited longer than query.max-queue-delay for unsent replies to fall below query.max-buffered-size. Retry with backoff.");
    }
  }

  /** Returns whether the reply counts against the limit of large replies. */
  boolean hasReservation() {
    return reservedBytes > 0 && !isReservationSmall;
  }

  /** Returns the index of the key whose result comes next. It is 0 again after a restart. */
  int getNextKeyIndex() {
    return answerCount;
  }

  boolean needsResult() {
    return !hasFailed && answerCount < keyOffsets.length;
  }

  /**
   * Writes the reply, unless an error has been written, and consumes the request. Returns the size
   * of the reservation that the caller must release.
   */
  long finishReply(ByteBuf input) {
    if (hasFailed) {
      release();
    } else if (returnsEnvelopes) {
      writer.startArray(answerCount).transferFrom(envelopes);
    } else {
      writer.writeInteger(foundCount);
    }
    input.skipBytes(requestBytes);
    // A buffer doubles as it grows.
    long unusedBytes = reservedBytes - 2L * writer.getBufferedBytes();
    if (unusedBytes > 0) {
      releaseReservation(unusedBytes);
    }
    return reservedBytes;
  }

  /** A buffer doubles as it grows. */
  long getRetainedBytes() {
    return (reservedBytes > 0 ? 0 : 2L * envelopes.getBufferedBytes())
        + 2L * Integer.BYTES * keyOffsets.length;
  }

  void release() {
    envelopes.takeBuffer().release();
    if (pendingReservation != null) {
      pendingReservation.complete(false); // Withdraws it, unless it is already granted.
      reservedBytes = pendingReservation.join() ? MAX_REPLY_BYTES : 0;
    }
    if (reservedBytes > 0) {
      releaseReservation(reservedBytes);
    }
  }

  void releaseReservation(long sizeBytes) {
    reservedBytes -= sizeBytes;
    if (isReservationSmall) {
      pool.releaseSmallReplyBytes(sizeBytes);
    } else {
      pool.releaseReplyBytes(sizeBytes);
    }
  }

  /** Returns whether the reply needs the envelope. Writes the error that ends this read, if any. */
  private boolean acceptResult(Query query, QueryResult result, int envelopeBytes) {
    if (!result.isAnswer()) {
      ReadReplies.writeError(query, result, writer);
    } else if (answerCount > 0 && result.getAttempt() != attempt) {
      restartReply();
      return false;
    } else if (returnsEnvelopes && envelopes.getBufferedBytes() + envelopeBytes > MAX_REPLY_BYTES) {
      writer.writeError(
          "ERR",
          "The reply to MGET exceeds %d bytes. Use fewer keys, or GET.".formatted(MAX_REPLY_BYTES));
    } else if (returnsEnvelopes && !tryReserveMemory(envelopeBytes)) {
      return false; // The key is read again after the reservation.
    } else {
      attempt = result.getAttempt();
      answerCount++;
      foundCount += result.getOutcome() == Outcome.FOUND ? 1 : 0;
      return returnsEnvelopes;
    }
    hasFailed = true;
    return false;
  }

  private boolean tryReserveMemory(int envelopeBytes) {
    int replyBytes = envelopes.getBufferedBytes() + envelopeBytes;
    if (replyBytes <= Math.max(reservedBytes, MAX_UNRESERVED_BYTES)) {
      return true;
    }
    if (replyBytes <= MAX_SMALL_REPLY_BYTES
        && pool.tryReserveSmallReplyBytes(MAX_SMALL_REPLY_BYTES)) {
      reservedBytes = MAX_SMALL_REPLY_BYTES;
      isReservationSmall = true;
      return true;
    }
    if (isReservationSmall) {
      releaseReservation(reservedBytes);
      isReservationSmall = false;
    }
    // Reserves the maximum, because partial replies that wait for more memory could deadlock.
    CompletableFuture<Boolean> reservation = pool.reserveReplyBytes(MAX_REPLY_BYTES);
    if (reservation.isDone() && reservation.join()) {
      applyReservation(true);
    } else {
      pendingReservation = reservation;
      // A waiting reply holds no memory, and starts again at its first key.
      restartReply();
    }
    return reservedBytes > 0;
  }

  private void restartReply() {
    envelopes.takeBuffer().release();
    answerCount = 0;
    foundCount = 0;
  }
}
