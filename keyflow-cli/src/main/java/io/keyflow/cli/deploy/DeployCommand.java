package io.keyflow.cli.deploy;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.admin.AdminClient;
import io.keyflow.cli.admin.ClusterOptions;
import io.keyflow.cli.local.ClusterFile;
import io.keyflow.coordinator.deployment.DeploymentPhase;
import io.keyflow.coordinator.deployment.DeploymentRequest;
import io.keyflow.coordinator.deployment.DeploymentStatus;
import io.keyflow.coordinator.deployment.JarUploads;
import io.keyflow.runtime.SafeText;
import io.keyflow.runtime.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keyflow deploy}. */
@Command(
    name = "deploy",
    description = {
      "Replaces the running job without an outage, and returns when the new one serves.",
      "The class, the parameters and the URIs of the running job stay, unless an option changes them."
    })
public final class DeployCommand implements Runnable {
  private static final Pattern URI_SCHEME = Pattern.compile("(file:|[a-z][a-z0-9+.-]*://).*");

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Parameters(
      paramLabel = "JAR_OR_URI",
      description = "A local file, or s3://BUCKET/KEY or file:/PATH, which the leader reads.")
  private String jar = "";

  @Option(
      names = "--check",
      description = "Only reports what would be changed, converted, dropped or refused.")
  private boolean check;

  @Option(names = "--class", paramLabel = "NAME", description = "The class of the job.")
  private @Nullable String className;

  @Option(
      names = "--parameter",
      paramLabel = "KEY=VALUE",
      description = "Sets a parameter of the job. Repeatable.")
  private Map<String, String> parameters = new LinkedHashMap<>();

  @Option(
      names = "--remove-parameter",
      paramLabel = "KEY",
      description = "Removes a parameter of the running job. Repeatable.")
  private Set<String> removedParameters = new LinkedHashSet<>();

  @Option(
      names = "--source",
      paramLabel = "NAME=URI",
      description = "Binds a source or a reference table. A new one defaults to kafka:NAME.")
  private Map<String, String> sources = new LinkedHashMap<>();

  @Option(
      names = "--sink",
      paramLabel = "NAME=URI",
      description = "Binds a sink. A new one defaults to kafka:NAME.")
  private Map<String, String> sinks = new LinkedHashMap<>();

  @Option(
      names = "--drop-stage",
      paramLabel = "NAME",
      description = "Confirms that the state of a stage that the new job lacks is discarded.")
  private Set<String> droppedStages = new LinkedHashSet<>();

  @Option(
      names = "--discard-held-events",
      description = "With --drop-stage: also discards the events that are held in that stage.")
  private boolean discardsHeldEvents;

  @Option(
      names = "--drop-state",
      paramLabel = "STAGE/STATE",
      description = "The same for one state of a stage that stays.")
  private Set<String> droppedStates = new LinkedHashSet<>();

  @Option(
      names = "--skip-warm-up",
      description = "Starts the job untested and uncompiled. For one that fails on empty state.")
  private boolean skipsWarmUp;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to wait for the new job to serve. Default: 5m.")
  private Duration timeout = Duration.ofMinutes(5);

  @Override
  public void run() {
    Optional<Path> file =
        URI_SCHEME.matcher(jar).matches() ? Optional.empty() : Optional.of(checkFile(Path.of(jar)));
    try (var client = new AdminClient(clusterOptions.resolveAccess())) {
      var deployer = new DeploymentClient(client, timeout, System.err::println);
      DeploymentStatus status = deployer.deployJob(createRequest(file), file);
      if (createLocalTopics(status) && status.phase() == DeploymentPhase.REFUSED) {
        status = deployer.deployJob(createRequest(file), file);
      }
      reportOutcome(status);
    }
  }

  private DeploymentRequest createRequest(Optional<Path> file) {
    return new DeploymentRequest(
        DeploymentClient.createId(),
        file.isEmpty() ? jar : null,
        className,
        parameters,
        removedParameters,
        sources,
        sinks,
        droppedStages,
        droppedStates,
        check,
        skipsWarmUp,
        discardsHeldEvents);
  }

  /** A local cluster gets the topics of a deployed job, as it does those of its first one. */
  private boolean createLocalTopics(DeploymentStatus status) {
    Optional<Path> directory = clusterOptions.getDirectory();
    return !check
        && directory.isPresent()
        && ClusterFile.readFrom(directory.get()).createMissingTopics(status.connectorUris());
  }

  private static Path checkFile(Path file) {
    try {
      if (!Files.isRegularFile(file)) {
        throw new ConfigException(
            "%s %s, expected the job's jar."
                .formatted(file, Files.exists(file) ? "is not a regular file" : "does not exist"));
      }
      JarUploads.checkSize(Files.size(file));
      return file;
    } catch (IOException | IllegalArgumentException e) {
      throw new ConfigException("Cannot deploy %s: %s".formatted(file, e.getMessage()), e);
    }
  }

  private void reportOutcome(DeploymentStatus status) {
    status.changes().forEach(change -> System.out.println(SafeText.escapeLine(change)));
    switch (status.phase()) {
      case CHECKED -> System.out.println("The job can be deployed. Nothing has changed.");
      case DEPLOYED ->
          System.out.println(
              "Deployed %s. %s"
                  .formatted(
                      SafeText.escapeLine(jar),
                      status.message().isEmpty() ? "The new job serves." : status.message()));
      case REFUSED ->
          throw new CommandException(
              "The job is refused, and nothing has changed.\n" + status.message());
      default -> throw new CommandException(status.message());
    }
  }
}
