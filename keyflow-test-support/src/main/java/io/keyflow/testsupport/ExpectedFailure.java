package io.keyflow.testsupport;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. The test is reported as skipped if it fails with {@link
 * #message}. It fails if it throws anything else, or if it passes and is not {@link #intermittent}.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** The bug's identifier in the README's known issues. */
  String bug();

  /** A non-blank substring of the message of the expected exception, or of one of its causes. */
  String message();

  /** Whether the bug shows only in some runs, so that the test may also pass. */
  boolean intermittent() default false;
}
