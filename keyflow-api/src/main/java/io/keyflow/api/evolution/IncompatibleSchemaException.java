package io.keyflow.api.evolution;

/**
 * Stored state cannot be converted to the job's types. The message names the state, the field and
 * the fix.
 */
public final class IncompatibleSchemaException extends RuntimeException {
  private static final long serialVersionUID = 1;

  IncompatibleSchemaException(String path, String cause) {
    super("Cannot restore " + path + ": " + cause);
  }
}
