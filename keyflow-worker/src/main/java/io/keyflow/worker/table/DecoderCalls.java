package io.keyflow.worker.table;

import io.keyflow.operators.table.TableRows;
import io.keyflow.operators.table.TableRows.DecoderInput;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a supervisor take a table away from a thread whose decoder does not return. Decoding the
 * same input again fails until that call has ended, and then has its result.
 *
 * <p>Thread ownership: the table's thread makes calls, and one other thread abandons them.
 */
final class DecoderCalls implements TableRows.DecoderCaller {
  /** Each may occupy a core. */
  private static final int MAX_ABANDONED_THREAD_COUNT = 4;

  /** Unwinds an abandoned thread, which may no longer change the table. */
  static final class AbandonedError extends Error {
    private static final long serialVersionUID = 1;
  }

  private record Call(DecoderInput input, CompletableFuture<Object> result) {}

  private final AtomicReference<@Nullable Call> runningCall = new AtomicReference<>();
  private final Map<DecoderInput, CompletableFuture<Object>> abandonedResults =
      new ConcurrentHashMap<>();
  private final AtomicLong progressCount;

  /** Increments {@code progressCount} for each call. */
  DecoderCalls(AtomicLong progressCount) {
    this.progressCount = progressCount;
  }

  @Override
  @SuppressWarnings("unchecked") // One input has one decoder, and so one type of result.
  public <T> T callDecoder(DecoderInput input, Supplier<T> decoder) {
    progressCount.incrementAndGet();
    CompletableFuture<Object> abandoned = abandonedResults.get(input);
    if (abandoned != null) {
      return (T) getAbandonedResult(input, abandoned);
    }
    var call = new Call(input, new CompletableFuture<>());
    runningCall.set(call);
    T result;
    try {
      result = decoder.get();
    } catch (RuntimeException e) {
      call.result().completeExceptionally(e);
      endCall(call);
      throw e;
    }
    call.result().complete(result);
    endCall(call);
    return result;
  }

  /** Returns the input of the call in progress, or null. */
  @Nullable DecoderInput getRunningInput() {
    Call call = runningCall.get();
    return call == null ? null : call.input();
  }

  /** Returns true if a call is in progress, and will now end with an {@link AbandonedError}. */
  boolean abandonCall() {
    Call call = runningCall.get();
    long threadCount =
        abandonedResults.values().stream().filter(result -> !result.isDone()).count();
    if (call == null
        || threadCount >= MAX_ABANDONED_THREAD_COUNT
        || !runningCall.compareAndSet(call, null)) {
      return false;
    }
    abandonedResults.put(call.input(), call.result());
    return true;
  }

  void removeEndedCalls() {
    abandonedResults.values().removeIf(CompletableFuture::isDone);
  }

  private void endCall(Call call) {
    if (!runningCall.compareAndSet(call, null)) {
      throw new AbandonedError();
    }
  }

  private Object getAbandonedResult(DecoderInput input, CompletableFuture<Object> result) {
    if (!result.isDone()) {
      throw new IllegalStateException(describeTimeout(input));
    }
    if (!result.isCompletedExceptionally()) {
      return result.resultNow();
    }
    if (input.isKey()) {
      abandonedResults.remove(input); // No refresh ends before a retry has succeeded.
    }
    throw (RuntimeException) result.exceptionNow();
  }

  static String describeTimeout(DecoderInput input) {
    return "The decoder has not returned within worker.function-timeout for the %s in partition '%s' at offset %d"
        .formatted(input.isKey() ? "key" : "value", input.splitId(), input.offset());
  }
}
