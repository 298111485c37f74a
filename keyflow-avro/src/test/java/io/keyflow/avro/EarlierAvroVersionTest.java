package io.keyflow.avro;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URL;
import java.net.URLClassLoader;
import org.junit.jupiter.api.Test;

class EarlierAvroVersionTest {
  @Test
  void initializesWithoutClassSecurityValidator() throws Exception {
    var filter =
        new ClassLoader(AvroFormats.class.getClassLoader()) {
          @Override
          protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (name.startsWith("io.keyflow.avro.") || name.contains("ClassSecurityValidator")) {
              throw new ClassNotFoundException(name);
            }
            return super.loadClass(name, resolve);
          }
        };
    URL classes = AvroFormats.class.getProtectionDomain().getCodeSource().getLocation();
    try (var loader = new URLClassLoader(new URL[] {classes}, filter)) {
      assertThat(Class.forName(AvroFormats.class.getName(), true, loader).getClassLoader())
          .isSameAs(loader);
    }
  }
}
