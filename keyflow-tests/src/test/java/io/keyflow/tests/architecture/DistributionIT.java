package io.keyflow.tests.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.cli.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DistributionIT {
  @Test
  void nodeClassPathContainsNoToolsOrFakes() {
    assertThat(Installation.getHome().resolve("lib"))
        .isDirectoryContaining("glob:**/keyflow-server-*.jar")
        .isDirectoryNotContaining("glob:**/keyflow-{bench,microbench,testkit,test-support}-*.jar");
    assertThat(Installation.getHome().resolve("tools"))
        .isDirectoryContaining("glob:**/keyflow-bench-*.jar");
  }

  @ParameterizedTest
  @ValueSource(strings = {"codec", "api", "client", "testkit", "registry", "avro", "protobuf"})
  void repositoryDirectoryOfAPublicModuleHasOneJar(String module) throws IOException {
    assertThat(listJars("maven", module)).hasSize(1);
  }

  @ParameterizedTest
  @DisabledIfSystemProperty(named = "keyflow.archive.skip", matches = "true")
  @CsvSource({
    "codec, api/codec/Codec",
    "api, api/JobBuilder",
    "client, client/KeyflowClient",
    "testkit, testkit/JobHarness",
    "registry, registry/SchemaRegistry",
    "avro, avro/AvroFormats",
    "protobuf, protobuf/ProtobufFormats"
  })
  void publicModuleHasSourcesAndJavadoc(String module, String type) throws IOException {
    List<Path> jars = listJars("maven-sources", module);

    assertThat(jars).hasSize(2);
    try (var javadoc = new ZipFile(jars.get(0).toFile());
        var sources = new ZipFile(jars.get(1).toFile())) {
      assertThat(javadoc.getEntry("io/keyflow/" + type + ".html")).isNotNull();
      assertThat(sources.getEntry("io/keyflow/" + type + ".java")).isNotNull();
    }
  }

  private static List<Path> listJars(String repository, String module) throws IOException {
    Path directory = Installation.getHome().resolve(repository + "/io/keyflow/keyflow-" + module);
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().endsWith(".jar")).sorted().toList();
    }
  }
}
