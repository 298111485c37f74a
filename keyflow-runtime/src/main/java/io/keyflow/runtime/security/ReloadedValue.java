package io.keyflow.runtime.security;

import io.keyflow.runtime.config.ConfigException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A value that is parsed from files which change together.
 *
 * <p>Thread ownership: one thread calls {@link #pollFiles}; any thread may read.
 *
 * <p>Invariant: the value is replaced only by a valid one, whose files had the same content in
 * {@link #STABLE_POLL_COUNT} consecutive polls. A file that is being written can be valid, such as
 * the first of two tokens.
 */
final class ReloadedValue<T> {
  static final int STABLE_POLL_COUNT = 3;

  private static final Logger LOG = LoggerFactory.getLogger(ReloadedValue.class);

  private final List<Path> paths;
  private final Function<List<CredentialFile>, T> parser;
  private List<CredentialFile> loadedFiles;
  private List<CredentialFile> polledFiles;
  private int unchangedPollCount;
  private volatile T value;
  private volatile Optional<String> failure = Optional.empty();

  /** {@code parser} throws a {@link ConfigException} for invalid files. */
  ReloadedValue(List<Path> paths, Function<List<CredentialFile>, T> parser) {
    this.paths = paths;
    this.parser = parser;
    loadedFiles = paths.stream().map(CredentialFile::readFile).toList();
    polledFiles = loadedFiles;
    value = parser.apply(loadedFiles);
  }

  T getValue() {
    return value;
  }

  /** Returns why the present files are not in use. */
  Optional<String> getFailure() {
    return failure;
  }

  /**
   * Returns whether the value has changed. Refused files are checked again in each poll, because a
   * certificate can become valid.
   *
   * @param replacementCheck receives the present and the new value, and throws a {@link
   *     ConfigException} to keep the present one
   */
  boolean pollFiles(BiConsumer<T, T> replacementCheck) {
    try {
      List<CredentialFile> files = readFiles();
      if (files.equals(loadedFiles)) {
        failure = Optional.empty();
        return false;
      }
      if (unchangedPollCount < STABLE_POLL_COUNT) {
        return false;
      }
      T replacement = parser.apply(files);
      replacementCheck.accept(value, replacement);
      value = replacement;
      loadedFiles = files;
      failure = Optional.empty();
      LOG.info("Reloaded {}", paths);
      return true;
    } catch (RuntimeException e) {
      // A parser's unexpected exception must not stop a node that has valid credentials.
      String message =
          e instanceof ConfigException
              ? String.valueOf(e.getMessage())
              : "Cannot load %s: %s".formatted(paths, e.getClass().getName());
      if (unchangedPollCount >= STABLE_POLL_COUNT && !failure.equals(Optional.of(message))) {
        failure = Optional.of(message);
        LOG.warn("The previous credentials stay in use: {}", message);
      }
      return false;
    }
  }

  private List<CredentialFile> readFiles() {
    List<CredentialFile> files = List.of();
    try {
      files = paths.stream().map(CredentialFile::readFile).toList();
      return files;
    } finally {
      unchangedPollCount =
          files.equals(polledFiles) ? Math.min(unchangedPollCount + 1, STABLE_POLL_COUNT) : 1;
      polledFiles = files;
    }
  }
}
