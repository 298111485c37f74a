package io.keyflow.operators.table;

import org.jspecify.annotations.Nullable;

/** A lookup has found a row whose decoder has failed, but may succeed later. */
final class UndecodedRowException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  UndecodedRowException(@Nullable String message, Throwable cause) {
    super(message, cause);
  }
}
