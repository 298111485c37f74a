package io.keyflow.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.runtime.config.ConfigException;
import io.keyflow.server.config.JobConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Objects;

/**
 * A job loaded from its jar.
 *
 * @param fingerprint a digest of the jar, the class name and the parameters, equal on all nodes
 */
public record LoadedJob(JobGraph graph, String fingerprint, ClassLoader classLoader) {
  /** Loads {@code job.jar}, or {@code defaultJar} if it is not set. */
  public static LoadedJob load(JobConfig config, Path defaultJar) {
    return loadJar(config, config.jar().orElse(defaultJar));
  }

  /**
   * Loads {@code job.jar} from a copy in {@code directory}. Classes are read on first use, so a
   * running node would otherwise fail once an upgrade has overwritten that file.
   */
  static LoadedJob loadCopy(JobConfig config, Path defaultJar, Path directory) {
    if (config.jar().isEmpty()) {
      return load(config, defaultJar);
    }
    Path jar = config.jar().get();
    Path copy = directory.resolve("loaded-job.jar");
    try {
      return loadJar(config, Files.copy(jar, copy, StandardCopyOption.REPLACE_EXISTING));
    } catch (IOException e) {
      throw new ConfigException("Cannot copy job.jar %s to %s: %s".formatted(jar, copy, e), e);
    }
  }

  private static LoadedJob loadJar(JobConfig config, Path jar) {
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(Files.readAllBytes(jar));
      digest.update((config.className() + config.parameters()).getBytes(UTF_8));
      var classLoader = new JobClassLoader(jar);
      thread.setContextClassLoader(classLoader);
      Job job =
          classLoader
              .loadClass(config.className())
              .asSubclass(Job.class)
              .getConstructor()
              .newInstance();
      return new LoadedJob(
          JobBuilder.buildGraph(job, config.parameters()),
          HexFormat.of().formatHex(digest.digest()),
          classLoader);
    } catch (IOException e) {
      throw new ConfigException("Cannot read job.jar %s: %s".formatted(jar, e), e);
    } catch (ReflectiveOperationException
        | LinkageError
        | RuntimeException
        | NoSuchAlgorithmException e) {
      throw new ConfigException(
          "Cannot load job.class-name %s from %s: %s. Expected a public io.keyflow.api.Job with a constructor without parameters that defines a valid graph."
              .formatted(config.className(), jar, Objects.requireNonNullElse(e.getCause(), e)),
          e);
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }
}
