package io.keyflow.server;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.JobJars;
import io.keyflow.protocol.manifest.JobCode;
import io.keyflow.protocol.manifest.JobDescriptor;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeMap;

/** Loads deployed jobs from the checkpoint store, each with its own class loader. Thread-safe. */
public final class JobRepository {
  private static final String DIRECTORY_NAME = "deployed-jobs";

  private final CheckpointStore store;
  private final Path directory;

  /** Deletes the jars that an earlier process has left in {@code dataDirectory}. */
  public JobRepository(CheckpointStore store, Path dataDirectory) throws IOException {
    this.store = store;
    directory = Files.createDirectories(dataDirectory.resolve(DIRECTORY_NAME));
    try (DirectoryStream<Path> jars = Files.newDirectoryStream(directory)) {
      for (Path jar : jars) {
        Files.delete(jar);
      }
    }
  }

  /**
   * Fetches the jar of {@code job}, verifies its digest and builds its graph. The caller closes the
   * result.
   *
   * @throws IOException if the store or the disk fails, so that a later call may succeed
   * @throws io.keyflow.runtime.config.ConfigException if the jar has no valid job
   */
  public LoadedJob loadJob(JobDescriptor job) throws IOException {
    JobCode code = job.getCode();
    Path jar = fetchJar(code);
    try {
      return LoadedJob.loadTemporaryJar(
          jar, code.getClassName(), new TreeMap<>(code.getParametersMap()), job.getFingerprint());
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(jar);
      throw e;
    }
  }

  /** See {@link DefinitionTrial}. */
  void testDefinition(JobCode code) throws IOException {
    Path jar = fetchJar(code);
    try {
      DefinitionTrial.runTrial(jar, code);
    } finally {
      Files.deleteIfExists(jar);
    }
  }

  private Path fetchJar(JobCode code) throws IOException {
    Path jar = Files.createTempFile(Files.createDirectories(directory), "job-", ".jar");
    try (OutputStream output = Files.newOutputStream(jar)) {
      JobJars.readJar(store, code, output);
      return jar;
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(jar);
      throw e;
    }
  }
}
