package io.keyflow.query.execution;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.query.backend.ReadOptions;
import io.keyflow.query.backend.ReadWait;
import io.keyflow.routing.KeyGroups;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A reusable request for one key of one view. It has one owner thread at a time. */
public final class Query {
  /** Stands for a query without a reading of its client's clock. */
  static final long NO_READING = Long.MIN_VALUE;

  private static final int MAX_REUSED_KEY_BYTES = 1024;

  private int requestedViewIndex;
  private int viewIndex;
  private byte[] key = new byte[0];
  private int keyLength;
  private int keyGroup;
  private ReadOptions options = ReadOptions.NONE;
  private @Nullable ReadWait wait;
  private @Nullable String error;
  private int requestBytes;
  private boolean expectsStatus;
  private boolean hasReplyReservation;
  private long clientReadingNanos = NO_READING;

  /** Selects a view, and copies and validates the key at {@code offset}. */
  public void setTarget(int viewIndex, ByteBuf buffer, int offset, int length) {
    setView(viewIndex);
    options = ReadOptions.NONE;
    wait = null;
    hasReplyReservation = false;
    clientReadingNanos = NO_READING;
    if (length > KeyGroups.MAX_KEY_BYTES) {
      keyLength = 0;
      error = "The key has %d bytes; the limit is %d.".formatted(length, KeyGroups.MAX_KEY_BYTES);
      return;
    }
    if (key.length < length) {
      key = new byte[Math.min(2 * length, KeyGroups.MAX_KEY_BYTES)];
    }
    buffer.getBytes(offset, key, 0, length);
    keyLength = length;
    keyGroup = KeyGroups.getKeyGroup(key, 0, length);
    error = hasUtf8Key() ? null : "The key is not valid UTF-8.";
  }

  void setView(int viewIndex) {
    requestedViewIndex = viewIndex;
    this.viewIndex = viewIndex;
  }

  /**
   * Drops the options, the wait and a key array that is too large for reuse. The query then needs a
   * new target.
   */
  void releaseLongKey() {
    options = ReadOptions.NONE;
    wait = null;
    if (key.length > MAX_REUSED_KEY_BYTES) {
      key = new byte[0];
      keyLength = 0;
    }
  }

  /** Sets the options, until the next target. */
  public void setOptions(ReadOptions options) {
    this.options = options;
  }

  public ReadOptions getOptions() {
    return options;
  }

  /** Sets what the previous execution of this query has waited for, until the next target. */
  void setWait(@Nullable ReadWait wait) {
    this.wait = wait;
    if (wait != null) {
      options = wait.continueOptions(options);
    }
  }

  @Nullable ReadWait getWait() {
    return wait;
  }

  /** Makes the query invalid, until the next target. */
  void setError(String message) {
    error = message;
  }

  /**
   * Describes the RESP request that carried this query.
   *
   * @param expectsStatus whether the node's status replaces a redirect or a refusal
   */
  public void setRequest(int requestBytes, boolean expectsStatus) {
    this.requestBytes = requestBytes;
    this.expectsStatus = expectsStatus;
  }

  /** Attaches a reading that the client took after the query began, until the next target. */
  public void setClientReadingNanos(long readingNanos) {
    clientReadingNanos = readingNanos;
  }

  long getClientReadingNanos() {
    return clientReadingNanos;
  }

  /**
   * Sets whether the reply has memory from {@link ReadPool#reserveReplyBytes}, until the next
   * target.
   */
  public void setReplyReservation(boolean hasReplyReservation) {
    this.hasReplyReservation = hasReplyReservation;
  }

  boolean hasReplyReservation() {
    return hasReplyReservation;
  }

  public Query createCopy() {
    var copy = new Query();
    copy.requestedViewIndex = requestedViewIndex;
    copy.viewIndex = viewIndex;
    copy.key = Arrays.copyOf(key, keyLength);
    copy.keyLength = keyLength;
    copy.keyGroup = keyGroup;
    copy.options = options;
    copy.wait = wait;
    copy.hasReplyReservation = hasReplyReservation;
    copy.error = error;
    copy.setRequest(requestBytes, expectsStatus);
    return copy;
  }

  /** Returns the argument of {@link #setTarget}. */
  public int getRequestedViewIndex() {
    return requestedViewIndex;
  }

  /** Gives a query for the default view the index that this view has in the present job. */
  void resolveDefaultView(int defaultViewIndex) {
    if (requestedViewIndex == QueryExecutor.DEFAULT_VIEW_INDEX && defaultViewIndex >= 0) {
      viewIndex = defaultViewIndex;
    }
  }

  /** Returns the view's index in the {@link ViewCatalog}, or a negative number if it is unknown. */
  public int getViewIndex() {
    return viewIndex;
  }

  /** Returns a reused array that starts with the key. */
  public byte[] getKey() {
    return key;
  }

  public int getKeyLength() {
    return keyLength;
  }

  public int getKeyGroup() {
    return keyGroup;
  }

  /** Returns why the key or an option is invalid, or null. */
  public @Nullable String getError() {
    return error;
  }

  public int getRequestBytes() {
    return requestBytes;
  }

  public boolean expectsStatus() {
    return expectsStatus;
  }

  private boolean hasUtf8Key() {
    int combinedBits = 0;
    for (int index = 0; index < keyLength; index++) {
      combinedBits |= key[index];
    }
    boolean isAscii = combinedBits >= 0;
    return isAscii || ByteBufUtil.isText(Unpooled.wrappedBuffer(key), 0, keyLength, UTF_8);
  }
}
