package io.keyflow.coordinator.restore;

import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.SafeText;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;

/** A failed restore whose cause is known, so that status can report it under the right code. */
final class RestoreException extends IOException {
  private static final long serialVersionUID = 1;

  private final WaitReason.Code code;

  RestoreException(WaitReason.Code code, String message) {
    super(message);
    this.code = code;
  }

  /** Creates a failure that lists {@code details}, one on each line. */
  RestoreException(WaitReason.Code code, String message, List<String> details) {
    this(
        code,
        details.stream()
            .map(SafeText::escapeLine)
            .collect(Collectors.joining("\n  ", message + ":\n  ", "")));
  }

  /** Attributes {@code cause} to {@code code}. */
  RestoreException(WaitReason.Code code, IOException cause) {
    super(Failures.describeFailure(cause), cause);
    this.code = code;
  }

  WaitReason.Code getCode() {
    return code;
  }
}
