package io.keyflow.cli.logging;

import io.keyflow.runtime.SafeText;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/**
 * Passes each message to another logger as one line without secrets and control characters. Only a
 * stack trace adds further lines. Thread-safe.
 */
final class EscapingLogger extends LegacyAbstractLogger {
  private static final long serialVersionUID = 1;

  private final transient Logger delegate;

  EscapingLogger(Logger delegate) {
    this.delegate = delegate;
    this.name = delegate.getName();
  }

  @Override
  public boolean isTraceEnabled() {
    return delegate.isTraceEnabled();
  }

  @Override
  public boolean isDebugEnabled() {
    return delegate.isDebugEnabled();
  }

  @Override
  public boolean isInfoEnabled() {
    return delegate.isInfoEnabled();
  }

  @Override
  public boolean isWarnEnabled() {
    return delegate.isWarnEnabled();
  }

  @Override
  public boolean isErrorEnabled() {
    return delegate.isErrorEnabled();
  }

  @Override
  protected @Nullable String getFullyQualifiedCallerName() {
    return null;
  }

  @Override
  protected void handleNormalizedLoggingCall(
      Level level,
      @Nullable Marker marker,
      @Nullable String pattern,
      Object @Nullable [] arguments,
      @Nullable Throwable failure) {
    String line =
        SafeText.escapeLine(String.valueOf(MessageFormatter.basicArrayFormat(pattern, arguments)));
    delegate
        .atLevel(level)
        .log("{}", failure == null ? line : line + "\n" + SafeText.formatStackTrace(failure));
  }
}
