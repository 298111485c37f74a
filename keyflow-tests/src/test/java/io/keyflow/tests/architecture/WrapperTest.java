package io.keyflow.tests.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/**
 * A wrapper implements an interface and has a field of that type. If it inherits an optional
 * method, it silently replaces the wrapped object's implementation with the default.
 */
class WrapperTest {
  /** Tests, and codecs whose field is the codec of another type: that of their elements. */
  private static final String EXEMPT_CLASSES =
      "io\\.keyflow\\.tests\\..*|.*Test(\\$.*)?|.*\\.(Collection|Map)Codec";

  @Test
  void everyWrapperOverridesTheOptionalMethodsOfItsInterface() {
    Set<String> inheritedMethods = new TreeSet<>();
    List<String> wrapperNames = new ArrayList<>();
    for (JavaClass type : new ClassFileImporter().importPackages("io.keyflow")) {
      for (JavaClass wrapped : type.getAllRawInterfaces()) {
        if (wrapped.getName().startsWith("io.keyflow.")
            && !type.getName().matches(EXEMPT_CLASSES)
            && type.getFields().stream().anyMatch(field -> field.getRawType().equals(wrapped))) {
          wrapperNames.add(type.getName());
          Arrays.stream(type.reflect().getMethods())
              .filter(
                  method ->
                      method.isDefault() && method.getDeclaringClass().equals(wrapped.reflect()))
              .forEach(method -> inheritedMethods.add(type.getName() + "." + method.getName()));
        }
      }
    }

    assertThat(wrapperNames).anyMatch(name -> name.contains("TransactionTimeout"));
    assertThat(inheritedMethods).isEmpty();
  }
}
