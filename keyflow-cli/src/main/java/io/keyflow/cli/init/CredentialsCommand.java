package io.keyflow.cli.init;

import static io.keyflow.runtime.config.ConfigException.checkSetting;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code keyflow credentials}. */
@Command(
    name = "credentials",
    description =
        "Renews the certificates that `keyflow init` wrote, or replaces their authority. Running nodes reload the files.")
public final class CredentialsCommand {
  private static final Duration MAX_VALIDITY = CertificateAuthority.AUTHORITY_VALIDITY;

  static final class DirectoryOption {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "D",
        description = "The output directory of `keyflow init`.")
    Path directory = Path.of("");
  }

  @Command(
      name = "renew",
      description =
          "Gives each host directory a new key, a certificate of the newest authority for the same names and role, and the present tokens.")
  void renewCertificates(
      @Mixin DirectoryOption option,
      @Option(
              names = "--validity",
              paramLabel = "DURATION",
              description = "The time until the certificates expire. Default: 820 days.")
          Optional<Duration> validity) {
    validity.ifPresent(
        duration ->
            checkSetting(
                duration.isPositive() && duration.compareTo(MAX_VALIDITY) <= 0,
                "--validity",
                duration,
                "a positive duration of at most %d days".formatted(MAX_VALIDITY.toDays())));
    int hostCount =
        ClusterCredentials.renewHostFiles(
            option.directory, validity.orElse(CertificateAuthority.NODE_VALIDITY));
    System.out.printf(
        "Renewed %d host directories. Copy each one's .pem and .token files to its host.%n",
        hostCount);
  }

  @Command(
      name = "add-authority",
      description =
          "Creates the authority that signs further certificates, and adds it to every ca.pem.")
  void addAuthority(@Mixin DirectoryOption option) {
    ClusterCredentials.addAuthority(option.directory);
    System.out.printf(
        "Added an authority. Copy %s to every host and client, and only then run `keyflow credentials renew`.%n",
        option.directory.resolve(ClusterCredentials.CA_FILE));
  }

  @Command(
      name = "remove-old-authorities",
      description =
          "Leaves only the newest authority in every ca.pem. Run it once every node uses a renewed certificate.")
  void removeOldAuthorities(@Mixin DirectoryOption option) {
    ClusterCredentials.removeOldAuthorities(option.directory);
    System.out.printf(
        "Only the newest authority remains. Copy %s to every host and client.%n",
        option.directory.resolve(ClusterCredentials.CA_FILE));
  }
}
