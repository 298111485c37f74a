package io.keyflow.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.runtime.config.ConfigException;
import io.keyflow.server.config.JobConfig;
import java.io.IOException;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A job loaded from its jar.
 *
 * @param fingerprint equal on all nodes. For the configured job, a digest of the jar, the class
 *     name and the parameters
 * @param isJarTemporary whether {@link #close} deletes {@code jar}
 */
public record LoadedJob(
    JobGraph graph,
    String fingerprint,
    URLClassLoader classLoader,
    Path jar,
    boolean isJarTemporary)
    implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LoadedJob.class);

  /** Loads {@code job.jar}, or {@code defaultJar} if it is not set. */
  public static LoadedJob load(JobConfig config, Path defaultJar) {
    return loadConfiguredJar(config, config.jar().orElse(defaultJar));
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
      return loadConfiguredJar(config, Files.copy(jar, copy, StandardCopyOption.REPLACE_EXISTING));
    } catch (IOException e) {
      throw new ConfigException("Cannot copy job.jar %s to %s: %s".formatted(jar, copy, e), e);
    }
  }

  /** Loads a deployed job. The result owns {@code jar}. */
  static LoadedJob loadTemporaryJar(
      Path jar, String className, Map<String, String> parameters, String fingerprint)
      throws IOException {
    var classLoader = new JobClassLoader(jar);
    return new LoadedJob(
        buildGraph(classLoader, className, parameters, "the deployed jar"),
        fingerprint,
        classLoader,
        jar,
        true);
  }

  /**
   * Calls {@code call} with the job's context class loader, by which libraries find its classes.
   */
  public <T> T callInContext(Supplier<T> call) {
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(classLoader);
    try {
      return call.get();
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }

  /** Closes the jar. The job's code must no longer run, because it cannot load further classes. */
  @Override
  public void close() {
    try {
      classLoader.close();
      if (isJarTemporary) {
        Files.deleteIfExists(jar);
      }
    } catch (IOException e) {
      LOG.warn("Cannot release the jar of job {}: {}", fingerprint, e.toString());
    }
  }

  static LoadedJob loadConfiguredJar(JobConfig config, Path jar) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(Files.readAllBytes(jar));
      digest.update((config.className() + config.parameters()).getBytes(UTF_8));
      var classLoader = new JobClassLoader(jar);
      return new LoadedJob(
          buildGraph(classLoader, config.className(), config.parameters(), jar.toString()),
          HexFormat.of().formatHex(digest.digest()),
          classLoader,
          jar,
          false);
    } catch (IOException e) {
      throw new ConfigException("Cannot read job.jar %s: %s".formatted(jar, e), e);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }

  /** Closes {@code classLoader} if it fails. */
  private static JobGraph buildGraph(
      URLClassLoader classLoader, String className, Map<String, String> parameters, String jarName)
      throws IOException {
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(classLoader);
    try {
      Job job =
          classLoader.loadClass(className).asSubclass(Job.class).getConstructor().newInstance();
      return JobBuilder.buildGraph(job, parameters);
    } catch (ReflectiveOperationException | RuntimeException | Error e) {
      // Not even an Error of a deployed job may stop a node that runs another.
      classLoader.close();
      throw new ConfigException(
          "Cannot load job.class-name %s from %s: %s. Expected a public io.keyflow.api.Job with a constructor without parameters that defines a valid graph."
              .formatted(className, jarName, Objects.requireNonNullElse(e.getCause(), e)),
          e);
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }
}
