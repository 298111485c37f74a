package io.keyflow.cli.logging;

import java.util.ServiceLoader;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * Wraps every logger of the class path's provider, and so of every library, in an {@link
 * EscapingLogger}.
 */
public final class EscapingLogProvider implements SLF4JServiceProvider {
  private final SLF4JServiceProvider delegate =
      ServiceLoader.load(SLF4JServiceProvider.class, EscapingLogProvider.class.getClassLoader())
          .findFirst()
          .orElseThrow();

  /** Must precede the creation of the first logger. */
  public static void installProvider() {
    System.setProperty("slf4j.provider", EscapingLogProvider.class.getName());
    System.setProperty("slf4j.internal.verbosity", "WARN");
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return name -> new EscapingLogger(delegate.getLoggerFactory().getLogger(name));
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return delegate.getMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return delegate.getMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return delegate.getRequestedApiVersion();
  }
}
