package io.keyflow.bench.command;

import io.keyflow.bench.check.Violations;
import io.keyflow.runtime.SafeText;

/** The final output of the commands that check the promises. */
final class ViolationPrinter {
  private ViolationPrinter() {}

  /** Prints the violations, and returns the exit code. */
  static int printViolations(Violations.Summary violations) {
    violations
        .examples()
        .forEach(example -> System.out.println("VIOLATION " + SafeText.escapeLine(example)));
    System.out.println("violation_count=" + violations.countAll());
    return violations.countAll() == 0 ? 0 : 1;
  }
}
