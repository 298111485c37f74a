package io.keyflow.state.store;

/** Ends a read that has raced with the writer, so that it starts again. It has no stack trace. */
final class ReadConflictException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ReadConflictException() {
    super("The key changed during the read", null, false, false);
  }
}
