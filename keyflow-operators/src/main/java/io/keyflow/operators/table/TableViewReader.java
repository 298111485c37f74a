package io.keyflow.operators.table;

import io.keyflow.api.ReferenceTable;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.state.UnsavedChange;
import io.keyflow.state.cold.ColdRecord;
import io.keyflow.state.cold.MissingRecords;
import io.keyflow.state.table.ReadPrefetcher;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a read whose view has looked up a table, if another owner of the key may have shown a
 * newer row before, or may show an older one afterwards (K9). It also refuses a read that fails for
 * lack of a row that can still arrive. Other reads are unaffected.
 *
 * <p>Thread ownership: see {@link ViewReader}.
 *
 * @param isAheadOfNextOwner takes a key group
 */
public record TableViewReader(
    ViewReader delegate, BooleanSupplier hasRequiredRows, IntPredicate isAheadOfNextOwner)
    implements ViewReader {
  /** A chain of causes can be a cycle. */
  private static final int MAX_CAUSE_DEPTH = 16;

  private static final ThreadLocal<long[]> LOOKUP_COUNT =
      ThreadLocal.withInitial(() -> new long[1]);

  /** Returns {@code rows} in a form whose lookups these readers notice. */
  public static <V> ReferenceTable<V> countLookups(ReferenceTable<V> rows) {
    return key -> {
      LOOKUP_COUNT.get()[0]++;
      return rows.get(key);
    };
  }

  @Override
  public Result readView(int viewIndex, int keyGroup, byte[] key, int keyOffset, int keyLength) {
    return checkLookups(
        keyGroup, () -> delegate.readView(viewIndex, keyGroup, key, keyOffset, keyLength));
  }

  @Override
  public Result readPage(
      int viewIndex, int keyGroup, byte[] key, int keyLength, Map<String, String> parameters) {
    return checkLookups(
        keyGroup, () -> delegate.readPage(viewIndex, keyGroup, key, keyLength, parameters));
  }

  private Result checkLookups(int keyGroup, Supplier<Result> read) {
    boolean hadRequiredRows = hasRequiredRows.getAsBoolean();
    long[] lookupCount = LOOKUP_COUNT.get();
    lookupCount[0] = 0;
    Result result;
    try {
      result = read.get();
    } catch (RuntimeException e) {
      if (lookupCount[0] > 0 && (!hadRequiredRows || isCausedByUndecodedRow(e))) {
        return Result.AWAITS_TABLE;
      }
      throw e;
    }
    if (lookupCount[0] == 0) {
      return result;
    }
    if (isAheadOfNextOwner.test(keyGroup)) {
      return Result.BUSY;
    }
    return hadRequiredRows ? result : Result.AWAITS_TABLE;
  }

  private static boolean isCausedByUndecodedRow(Throwable failure) {
    Throwable cause = failure;
    for (int depth = 0; cause != null && depth < MAX_CAUSE_DEPTH; depth++) {
      if (cause instanceof UndecodedRowException) {
        return true;
      }
      cause = cause.getCause();
    }
    return false;
  }

  @Override
  public Runnable watchKey(int keyGroup, byte[] key, Runnable listener) {
    return delegate.watchKey(keyGroup, key, listener);
  }

  @Override
  public boolean isRolledBack(int keyGroup, byte[] key, int keyLength) {
    return delegate.isRolledBack(keyGroup, key, keyLength);
  }

  @Override
  public boolean isWaitingForWriter() {
    return delegate.isWaitingForWriter();
  }

  @Override
  public boolean hasOpenWriteSection() {
    return delegate.hasOpenWriteSection();
  }

  @Override
  public void setSizeLimit(int maxBytes) {
    delegate.setSizeLimit(maxBytes);
  }

  @Override
  public void addPrefetchKey(ReadPrefetcher prefetcher, int keyGroup, byte[] key, int keyLength) {
    delegate.addPrefetchKey(prefetcher, keyGroup, key, keyLength);
  }

  @Override
  public boolean hasTableLookup() {
    return LOOKUP_COUNT.get()[0] > 0;
  }

  @Override
  public MissingRecords getMissingRecords() {
    return delegate.getMissingRecords();
  }

  @Override
  public void addColdRecord(ColdRecord record) {
    delegate.addColdRecord(record);
  }

  @Override
  public void clearColdRecords() {
    delegate.clearColdRecords();
  }

  @Override
  public @Nullable UnsavedChange findUnsavedChange() {
    return delegate.findUnsavedChange();
  }

  @Override
  public long getVersion() {
    return delegate.getVersion();
  }

  @Override
  public byte[] getJsonArray() {
    return delegate.getJsonArray();
  }

  @Override
  public int getJsonLength() {
    return delegate.getJsonLength();
  }
}
