package io.keyflow.coordinator.deployment;

import java.io.IOException;
import java.io.InputStream;

/** The jar of one deployment. */
@FunctionalInterface
public interface JarSource {
  /**
   * Returns the content, once. Blocks.
   *
   * @throws io.keyflow.runtime.config.ConfigException if it is no jar that has {@code className}
   */
  InputStream openJar(String className) throws IOException;
}
