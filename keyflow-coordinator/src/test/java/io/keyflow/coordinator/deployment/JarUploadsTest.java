package io.keyflow.coordinator.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JarUploadsTest {
  public static final class EmptyJob implements Job {
    @Override
    public void define(JobBuilder job) {}
  }

  private static final String CLASS_NAME = EmptyJob.class.getName();

  @TempDir Path directory;
  private final SimulatedStore store = new SimulatedStore();
  private JarUploads uploads;
  private byte[] jar;

  @BeforeEach
  void createJar() throws IOException {
    uploads = new JarUploads(directory, _ -> store);
    String path = CLASS_NAME.replace('.', '/') + ".class";
    var content = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(content);
        InputStream classFile = EmptyJob.class.getClassLoader().getResourceAsStream(path)) {
      zip.putNextEntry(new ZipEntry("Malformed.class"));
      zip.write(new byte[100]);
      zip.putNextEntry(new ZipEntry(path));
      classFile.transferTo(zip);
    }
    jar = content.toByteArray();
  }

  @Test
  void joinsThePartsAndDeletesTheFileAfterItsUse() throws IOException {
    uploads.appendPart("a", 0, Arrays.copyOf(jar, 50));
    assertThatThrownBy(() -> uploads.appendPart("a", 49, jar))
        .hasMessage("offset is 49, expected 50");
    uploads.appendPart("a", 50, Arrays.copyOfRange(jar, 50, jar.length));

    try (InputStream content = openJar("a", CLASS_NAME)) {
      assertThat(content).hasBinaryContent(jar);
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void refusesATruncatedJar() throws IOException {
    uploads.appendPart("a", 0, Arrays.copyOf(jar, jar.length - 30));

    assertThatThrownBy(() -> openJar("a", CLASS_NAME)).hasMessageContaining("no complete jar");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void listsTheJobsOfAJarThatLacksTheClass() throws IOException {
    uploads.appendPart("a", 0, jar);

    assertThatThrownBy(() -> openJar("a", "Other")).hasMessageEndingWith("--class: " + CLASS_NAME);
  }

  @Test
  void refusesAPartBeyondTheLimitAndAnIdThatIsAPath() {
    assertThatThrownBy(() -> uploads.appendPart("a", JarUploads.MAX_JAR_BYTES, jar))
        .hasMessageContaining("512 MiB");
    assertThatThrownBy(() -> uploads.appendPart("../a", 0, jar)).hasMessageStartingWith("id must");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void keepsOnlyTheLatestAbandonedUploads() throws IOException {
    for (int index = 0; index < 10; index++) {
      uploads.appendPart("upload-" + index, 0, jar);
    }

    assertThat(directory.toFile().list()).hasSize(2);
    assertThatThrownBy(() -> openJar("upload-0", CLASS_NAME)).hasMessageContaining("no upload");
  }

  @Test
  void readsAJarFromAUri() throws IOException {
    store.writeObject("job.jar", jar);
    var request =
        new DeploymentRequest(
            "a",
            "s3://bucket/job.jar",
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            false,
            false,
            false);

    try (InputStream content = uploads.findJar(request).openJar(CLASS_NAME)) {
      assertThat(content).hasBinaryContent(jar);
    }
  }

  private InputStream openJar(String id, String className) throws IOException {
    return uploads.findJar(DeploymentRequest.of(id, Map.of())).openJar(className);
  }
}
