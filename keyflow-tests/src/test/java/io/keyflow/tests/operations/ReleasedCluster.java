package io.keyflow.tests.operations;

import io.keyflow.cli.Installation;
import io.keyflow.cli.admin.ClusterAccess;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeCustomizer;
import io.keyflow.cli.local.NodeRole;
import io.keyflow.server.Json;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import tools.jackson.databind.JsonNode;

/** The files of {@code release-VERSION/COMMIT/cluster.zip}, and the Java client among them. */
final class ReleasedCluster implements NodeCustomizer {
  private final Path directory;
  private Optional<String> storeOwner = Optional.empty();

  /** Extracts the archive into {@code directory}, where a local cluster expects its files. */
  ReleasedCluster(String versionAndCommit, Path directory) throws IOException {
    this.directory = directory;
    try (var archive =
        new ZipInputStream(
            getClass().getResourceAsStream("/release-" + versionAndCommit + "/cluster.zip"))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        Path target = directory.resolve(entry.getName());
        Files.createDirectories(entry.isDirectory() ? target : target.getParent());
        if (!entry.isDirectory()) {
          Files.copy(archive, target);
          if (entry.getName().startsWith("checkpoints/owners/")) {
            storeOwner = Optional.of(target.getFileName().toString().replaceFirst("\\..*", ""));
          }
        }
      }
    }
  }

  /** Returns the cluster ID of the archive's owner record. 4909ef5 wrote none. */
  Optional<String> findStoreOwner() {
    return storeOwner;
  }

  Map<String, String> getJobSettings() {
    return Map.of(
        "job.jar", directory.resolve("job.jar").toString(), "job.class-name", "ReleasedJob");
  }

  @Override
  public List<String> getJvmOptions(LocalNode node) {
    return List.of("-Dfixture.directory=" + directory);
  }

  @Override
  public Map<String, String> getSettings(LocalNode node) {
    return node.role() == NodeRole.KAFKA ? Map.of("log.retention.ms", "-1") : Map.of();
  }

  /** Returns a loader of the released client, with the current distribution's other libraries. */
  URLClassLoader createClientLoader() throws IOException {
    List<URL> urls = new ArrayList<>();
    try (Stream<Path> client = Files.list(directory.resolve("client"));
        Stream<Path> libraries = Files.list(Installation.getHome().resolve("lib"))) {
      Stream<Path> dependencies =
          libraries.filter(jar -> !jar.getFileName().toString().startsWith("keyflow-"));
      for (Path jar : Stream.concat(client, dependencies).toList()) {
        urls.add(jar.toUri().toURL());
      }
    }
    return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
  }

  static AutoCloseable createClient(ClassLoader loader, ClusterAccess access)
      throws ReflectiveOperationException {
    String seeds =
        access.coordinators().stream().map(Object::toString).collect(Collectors.joining(","));
    Object builder =
        loader
            .loadClass("io.keyflow.client.KeyflowClient")
            .getMethod("builder", String.class)
            .invoke(null, seeds);
    if (access.caFile().isPresent()) {
      builder
          .getClass()
          .getMethod("trustedCertificates", Path.class)
          .invoke(builder, access.caFile().get());
      builder
          .getClass()
          .getMethod("token", String.class)
          .invoke(builder, access.readToken().orElseThrow());
    }
    return (AutoCloseable) builder.getClass().getMethod("build").invoke(builder);
  }

  /** Returns the envelope of {@code key}, as read by the result of {@link #createClient}. */
  static JsonNode queryKey(Object client, String viewName, String key)
      throws ReflectiveOperationException {
    Object view = client.getClass().getMethod("getRawView", String.class).invoke(client, viewName);
    return Json.MAPPER.readTree(
        view.getClass().getMethod("get", String.class).invoke(view, key).toString());
  }
}
