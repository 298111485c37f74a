package io.keyflow.runtime.config;

import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The {@code security} section. It names files, so it holds no secret. Either all keys are set or
 * none.
 */
public record SecurityConfig(
    @Setting(
            description =
                "PEM certificates of the cluster's own authorities. Any certificate that one of them signed is trusted as a node.")
        Optional<Path> caFile,
    @Setting(
            description =
                "PEM certificate of this node, valid for `node.advertised-host` and `node.client-host`.")
        Optional<Path> certificateFile,
    @Setting(description = "PEM PKCS #8 private key of this node.") Optional<Path> privateKeyFile,
    @Setting(description = "File of tokens, one per line, that may read state.")
        Optional<Path> readTokenFile,
    @Setting(
            description =
                "File of tokens, one per line, that may read state and administer the cluster.")
        Optional<Path> adminTokenFile) {
  public SecurityConfig {
    if (Stream.of(caFile, certificateFile, privateKeyFile, readTokenFile, adminTokenFile)
            .map(Optional::isPresent)
            .distinct()
            .count()
        > 1) {
      throw new ConfigException(
          "The security section is incomplete. Set all of ca-file, certificate-file, private-key-file,"
              + " read-token-file and admin-token-file; `keyflow init` creates them.");
    }
  }

  public boolean isEnabled() {
    return caFile.isPresent();
  }
}
