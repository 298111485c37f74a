package io.keyflow.cli;

/** A failure whose message tells the user enough. The command prints it and exits with code 1. */
public final class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message);
  }

  public CommandException(String message, Throwable cause) {
    super(message, cause);
  }
}
