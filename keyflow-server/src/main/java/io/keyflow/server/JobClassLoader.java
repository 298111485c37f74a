package io.keyflow.server;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.Job;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads a job's jar child first, so that the job runs with the versions of the libraries that it
 * bundles. Only the JDK and the types that the job shares with Keyflow come from the parent first.
 */
final class JobClassLoader extends URLClassLoader {
  /**
   * Codecs read JSpecify's annotations, the job logs through the node's SLF4J, and its Kafka
   * plug-ins implement the interfaces of the node's client. Ratis finds its classes by the context
   * loader.
   */
  private static final List<String> SHARED_PACKAGES =
      List.of(
          "io.keyflow.", "org.jspecify.", "org.slf4j.", "org.apache.kafka.", "org.apache.ratis.");

  static {
    registerAsParallelCapable();
  }

  JobClassLoader(Path jar) throws IOException {
    super("job", new URL[] {jar.toUri().toURL()}, Job.class.getClassLoader());
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (SHARED_PACKAGES.stream().anyMatch(name::startsWith)) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      String path = name.replace('.', '/') + ".class";
      return findResource(path) != null && getPlatformClassLoader().getResource(path) == null
          ? findClass(name)
          : super.loadClass(name, resolve);
    }
  }

  @Override
  public @Nullable URL getResource(String name) {
    URL own = findResource(name);
    return own != null ? own : super.getResource(name);
  }

  /** A bundled library must not find the service providers of Keyflow's copy of it. */
  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    List<URL> resources = Collections.list(findResources(name));
    if (!isServiceOfBundledLibrary(name)) {
      resources.addAll(Collections.list(requireNonNull(getParent()).getResources(name)));
    }
    return Collections.enumeration(resources);
  }

  private boolean isServiceOfBundledLibrary(String resourceName) {
    String serviceName = resourceName.replaceFirst("^META-INF/services/", "");
    return SHARED_PACKAGES.stream().noneMatch(serviceName::startsWith)
        && findResource(serviceName.replace('.', '/') + ".class") != null;
  }
}
