package io.keyflow.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.runtime.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** The content of a certificate, key or token file at one time. */
record CredentialFile(Path path, String content) {
  private static final int MAX_SIZE_BYTES = 16 << 20;

  /** Follows symbolic links anew, so it notices when Kubernetes replaces a mounted secret. */
  static CredentialFile readFile(Path path) {
    try (InputStream input = Files.newInputStream(path)) {
      byte[] bytes = input.readNBytes(MAX_SIZE_BYTES + 1);
      if (bytes.length > MAX_SIZE_BYTES) {
        throw new ConfigException("%s exceeds %d bytes".formatted(path, MAX_SIZE_BYTES));
      }
      return new CredentialFile(path, new String(bytes, UTF_8).replace("\uFEFF", ""));
    } catch (IOException e) {
      throw new ConfigException("Cannot read %s: %s".formatted(path, e), e);
    }
  }

  /** Omits the content, which can be secret. */
  @Override
  public String toString() {
    return path.toString();
  }
}
