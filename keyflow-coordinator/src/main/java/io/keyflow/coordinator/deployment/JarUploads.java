package io.keyflow.coordinator.deployment;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.Job;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.coordinator.operation.OperationException;
import io.keyflow.runtime.Failures;
import io.keyflow.runtime.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/**
 * Collects the jars of deployments in files, from a client's parts or from a URI, and checks them.
 *
 * <p>Thread ownership: thread-safe. Every method blocks.
 */
public final class JarUploads {
  public static final long MAX_JAR_BYTES = 512L << 20;

  /** A client that is interrupted leaves its file, which a later upload then replaces. */
  private static final int MAX_UPLOAD_COUNT = 2;

  private static final int MAX_LISTED_CLASS_COUNT = 10;
  private static final int MAX_SCANNED_CLASS_BYTES = 1 << 20;
  private static final long MAX_SCANNED_BYTES = 256L << 20;

  private final Path directory;
  private final Function<String, CheckpointStore> storeFactory;
  private final SequencedMap<String, Path> filesById = new LinkedHashMap<>();

  /** Deletes the files that an earlier process has left in {@code directory}. */
  public JarUploads(Path directory, Function<String, CheckpointStore> storeFactory)
      throws IOException {
    this.directory = Files.createDirectories(directory);
    this.storeFactory = storeFactory;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  public static void checkSize(long sizeBytes) {
    if (sizeBytes > MAX_JAR_BYTES) {
      throw new IllegalArgumentException(
          "The jar has %d bytes or more, expected at most %d (%d MiB)."
              .formatted(sizeBytes, MAX_JAR_BYTES, MAX_JAR_BYTES >> 20));
    }
  }

  /** Appends a part, or starts again if {@code offset} is 0. Returns the size so far. */
  public synchronized long appendPart(String id, long offset, byte[] part) throws IOException {
    DeploymentRequest.checkId(id);
    checkSize(offset + part.length);
    if (offset == 0) {
      discardUpload(id);
      if (filesById.size() == MAX_UPLOAD_COUNT) {
        discardUpload(filesById.sequencedKeySet().getFirst());
      }
      filesById.put(id, Files.createTempFile(directory, "upload-", ".jar"));
    }
    Path file = getUpload(id);
    if (Files.size(file) != offset) {
      throw new IllegalArgumentException(
          "offset is %d, expected %d".formatted(offset, Files.size(file)));
    }
    Files.write(file, part, StandardOpenOption.APPEND);
    return offset + part.length;
  }

  /** Returns the jar that the request names, which must have been uploaded if it has no URI. */
  public synchronized JarSource findJar(DeploymentRequest request) {
    String uri = request.uri();
    if (uri != null) {
      return className -> openVerifiedJar(downloadJar(uri), className);
    }
    var _ = getUpload(request.id());
    return className -> openVerifiedJar(takeUpload(request.id()), className);
  }

  private void discardUpload(String id) throws IOException {
    if (filesById.containsKey(id)) {
      Files.deleteIfExists(takeUpload(id));
    }
  }

  private synchronized Path takeUpload(String id) {
    Path file = getUpload(id);
    filesById.remove(id);
    return file;
  }

  private Path getUpload(String id) {
    Path file = filesById.get(id);
    if (file == null) {
      throw new OperationException(
          OperationException.Reason.NOT_FOUND,
          "This coordinator has no upload %s. Upload the jar from offset 0.".formatted(id));
    }
    return file;
  }

  private Path downloadJar(String uri) throws IOException {
    int nameStart = uri.lastIndexOf('/') + 1;
    if (nameStart == 0 || nameStart == uri.length()) {
      throw new ConfigException(
          "The URI %s names no file, expected s3://BUCKET/KEY or file:/PATH.".formatted(uri));
    }
    String name = uri.substring(nameStart);
    Path file = Files.createTempFile(directory, "download-", ".jar");
    try (CheckpointStore store = storeFactory.apply(uri.substring(0, nameStart))) {
      long sizeBytes = store.getObjectSize(name);
      checkSize(sizeBytes);
      try (InputStream content = store.openRange(name, 0, sizeBytes)) {
        Files.copy(content, file, StandardCopyOption.REPLACE_EXISTING);
      }
      return file;
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(file);
      throw new ConfigException(
          "The leader cannot read the jar %s: %s".formatted(uri, Failures.describeFailure(e)), e);
    }
  }

  /** The file is deleted when the result is closed, or at once after a failure. */
  private static InputStream openVerifiedJar(Path file, String className) throws IOException {
    try {
      verifyJar(file, className);
      return Files.newInputStream(file, StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(file);
      throw e;
    }
  }

  private static void verifyJar(Path file, String className) throws IOException {
    try (var jar = new ZipFile(file.toFile())) {
      if (jar.getEntry(className.replace('.', '/') + ".class") == null) {
        List<String> jobClasses = listJobClasses(jar);
        throw new ConfigException(
            "The jar has no class %s%s"
                .formatted(
                    className,
                    jobClasses.isEmpty()
                        ? ", and no other that implements %s.".formatted(Job.class.getName())
                        : ". Name its job with --class: " + String.join(", ", jobClasses)));
      }
    } catch (ZipException e) {
      throw new ConfigException(
          "The file of %d bytes is no complete jar: %s".formatted(Files.size(file), e.getMessage()),
          e);
    }
  }

  /** Loads no class, and reads a bounded amount however far the entries expand. */
  private static List<String> listJobClasses(ZipFile jar) throws IOException {
    List<String> names = new ArrayList<>();
    long scannedBytes = 0;
    for (Iterator<? extends ZipEntry> entries = jar.entries().asIterator();
        entries.hasNext()
            && scannedBytes < MAX_SCANNED_BYTES
            && names.size() < MAX_LISTED_CLASS_COUNT; ) {
      ZipEntry entry = entries.next();
      if (entry.getName().endsWith(".class")) {
        try (InputStream input = requireNonNull(jar.getInputStream(entry))) {
          byte[] content = input.readNBytes(MAX_SCANNED_CLASS_BYTES);
          scannedBytes += content.length;
          findJobClass(content).ifPresent(names::add);
        }
      }
    }
    return names;
  }

  private static Optional<String> findJobClass(byte[] classFile) {
    String jobName = Job.class.getName().replace('.', '/');
    try {
      ClassModel model = ClassFile.of().parse(classFile);
      return model.interfaces().stream().anyMatch(type -> type.asInternalName().equals(jobName))
          ? Optional.of(model.thisClass().asInternalName().replace('/', '.'))
          : Optional.empty();
    } catch (IllegalArgumentException _) {
      return Optional.empty(); // A malformed or truncated class only lacks in the list.
    }
  }
}
