package io.keyflow.tests.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.keyflow.state.store.ColdKeys;
import io.keyflow.state.store.SegmentBuild;
import java.io.ObjectInputStream;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModuleDependencyTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.keyflow");

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      codec,       api.codec
      api.codec,   codec
      api,         codec
      routing,     ''
      client,      api.codec codec routing
      protocol,    routing
      runtime,     routing protocol
      http,        routing runtime
      state,       api
      operators,   api state
      testkit,     api state operators routing
      checkpoint,  api routing protocol state
      query,       routing protocol runtime http
      coordinator, api routing protocol runtime http checkpoint
      worker,      api routing protocol runtime checkpoint query state operators
      connectors,  api
      server,      api routing protocol runtime http checkpoint operators query coordinator worker connectors
      registry,    api
      avro,        api codec registry
      protobuf,    api registry
      examples,    api
      testsupport, api routing runtime
      """)
  void moduleUsesOnlyItsDeclaredDependencies(String module, String dependencies) {
    String[] allowedPackages =
        Arrays.stream((module + " " + dependencies).strip().split(" ", -1))
            .map(name -> "io.keyflow." + name + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage(allowedPackages[0])
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.keyflow..").and(resideOutsideOfPackages(allowedPackages)))
        .check(CLASSES);
  }

  /** Loading Jackson's mapper delays every connection of the loop, for seconds on busy cores. */
  @Test
  void eventLoopsOfTheClientDoNotUseJackson() {
    noClasses()
        .that()
        .resideInAnyPackage("io.keyflow.client.router..", "io.keyflow.client.transport..")
        .should()
        .dependOnClassesThat(resideInAPackage("tools.jackson.."))
        .check(CLASSES);
  }

  @Test
  void onlyOperatorsUseInternalsOfState() {
    noClasses()
        .that()
        .resideOutsideOfPackages("io.keyflow.state..", "io.keyflow.operators..")
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.keyflow.state.*..")
                .and(resideOutsideOfPackages("io.keyflow.state.cold"))
                // A keyed task does the I/O between their calls.
                .and(not(belongToAnyOf(ColdKeys.class, SegmentBuild.class))))
        .check(CLASSES);
  }

  @Test
  void protocolContainsNoTransportOrSettings() {
    noClasses()
        .that()
        .resideInAPackage("io.keyflow.protocol..")
        .should()
        .dependOnClassesThat()
        .resideOutsideOfPackages(
            "io.keyflow..", "java..", "com.google.protobuf..", "org.jspecify..", "")
        .check(CLASSES);
  }

  @Test
  void productUsesNoToolsOrFakes() {
    String[] toolPackages = {"io.keyflow.bench..", "io.keyflow.testsupport.."};
    noClasses()
        .that()
        .resideOutsideOfPackages(toolPackages)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toolPackages)
        .check(CLASSES);
  }

  @Test
  void protocolLogicReceivesTimeThreadsAndRandomnessFromTheEnvironment() {
    noClasses()
        .that()
        .resideInAnyPackage("io.keyflow.coordinator..", "io.keyflow.worker..")
        .and()
        .resideOutsideOfPackage("io.keyflow.coordinator.raft..")
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Executors.class, ThreadLocalRandom.class)
        .check(CLASSES);
  }

  @Test
  void nothingUsesJavaDeserialization() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(ObjectInputStream.class)
        .check(CLASSES);
  }
}
