package io.keyflow.state;

/** A commit was refused, and nothing was applied, because a key group would become too large. */
public final class StateLimitException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StateLimitException(int keyGroup, long limitBytes) {
    super(
        "Key group %d would exceed its limit of %d bytes. Spread the state over more keys."
            .formatted(keyGroup, limitBytes));
  }
}
