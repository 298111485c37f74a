package io.keyflow.worker.serving;

import io.keyflow.query.backend.ReadPendingException;
import io.keyflow.query.backend.ReadResult;
import io.keyflow.query.backend.ReadWait;
import io.keyflow.state.UnsavedChange;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An answer that is withheld until a saved checkpoint contains it (Q6). It is not read again, so a
 * key that changes constantly waits for one checkpoint too. Thread-safe.
 */
final class SavedAnswer implements ReadWait {
  private final UnsavedChange change;
  private final BooleanSupplier isStillServing;
  private final LongSupplier lagMillis;
  private final long attempt;
  private final long version;
  private final boolean isPresent;
  private final boolean hasTableLookup;
  private final byte[] json;

  /**
   * Copies {@code result}.
   *
   * @param isStillServing checks the lease, the attempt and the ownership of the read (L4)
   * @param lagMillis returns the answer's present lag (Q3)
   */
  SavedAnswer(
      ReadResult result,
      UnsavedChange change,
      BooleanSupplier isStillServing,
      LongSupplier lagMillis) {
    this.change = change;
    this.isStillServing = isStillServing;
    this.lagMillis = lagMillis;
    attempt = result.getAttempt();
    version = result.getVersion();
    isPresent = result.isPresent();
    hasTableLookup = result.hasTableLookup();
    json = Arrays.copyOf(result.getJson(), result.getJsonLength());
  }

  @Override
  public @Nullable CompletableFuture<?> findPendingChange() {
    return change.findPendingSave();
  }

  @Override
  public String describeCondition() {
    return "a saved checkpoint that contains the key's latest change";
  }

  @Override
  public boolean tryAnswer(ReadResult result) {
    // First, because a checkpoint of a later attempt may lack the change.
    boolean isSaved = change.findPendingSave() == null;
    if (!isStillServing.getAsBoolean()) {
      return false;
    }
    if (!isSaved) {
      throw new ReadPendingException(this);
    }
    if (isPresent) {
      result.setValue(attempt, version, lagMillis.getAsLong(), json, json.length);
    } else {
      result.setAbsent(attempt, version, lagMillis.getAsLong());
    }
    result.setTableLookup(hasTableLookup);
    return true;
  }

  @Override
  public long getRetainedBytes() {
    return json.length;
  }
}
