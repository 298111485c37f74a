package io.keyflow.cli.admin;

import io.keyflow.cli.local.ClusterFile;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.runtime.config.ConfigException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options with which a client command names its cluster. */
public final class ClusterOptions {
  @Option(
      names = "--cluster",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Any of the coordinators, as in cluster.coordinators, or any worker.")
  private List<NodeAddress> coordinators = new ArrayList<>();

  @Option(names = "--dir", paramLabel = "D", description = "The directory of a local cluster.")
  private Optional<Path> directory = Optional.empty();

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The CA certificate of a secured cluster.")
  private Optional<Path> caFile = Optional.empty();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file whose first line is a read or admin token.")
  private Optional<Path> tokenFile = Optional.empty();

  public Optional<Path> getDirectory() {
    return directory;
  }

  public ClusterAccess resolveAccess() {
    if (directory.isPresent() != coordinators.isEmpty()) {
      throw new ConfigException("Give exactly one of --cluster HOST:PORT,... and --dir D");
    }
    ClusterAccess defaults =
        directory
            .map(path -> ClusterFile.readFrom(path).createLiveAccess())
            .orElse(new ClusterAccess(coordinators, Optional.empty(), Optional.empty()));
    var access =
        new ClusterAccess(
            defaults.coordinators(),
            caFile.or(defaults::caFile),
            tokenFile.or(defaults::tokenFile));
    if (access.tokenFile().isPresent() && access.caFile().isEmpty()) {
      throw new ConfigException(
          "--token-file needs --ca-file, because the token would be sent unencrypted");
    }
    return access;
  }
}
