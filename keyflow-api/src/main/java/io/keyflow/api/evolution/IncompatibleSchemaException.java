package io.keyflow.api.evolution;

/**
 * Stored state cannot be converted to the job's types. The message names the state, the field and
 * the fix.
 */
public final class IncompatibleSchemaException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String path;
  private final String reason;

  IncompatibleSchemaException(String path, String reason) {
    super("Cannot restore " + path + ": " + reason);
    this.path = path;
    this.reason = reason;
  }

  JobComparison.Change toChange() {
    return new JobComparison.Change(JobComparison.Kind.REFUSED, path, reason);
  }
}
