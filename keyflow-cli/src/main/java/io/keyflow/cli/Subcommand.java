package io.keyflow.cli;

import java.util.concurrent.Callable;

/**
 * A picocli command that another module adds to {@code keyflow} through {@link
 * java.util.ServiceLoader}. It returns the exit code.
 */
public interface Subcommand extends Callable<Integer> {}
