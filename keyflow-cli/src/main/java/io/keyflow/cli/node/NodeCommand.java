package io.keyflow.cli.node;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.Installation;
import io.keyflow.cli.SetOption;
import io.keyflow.runtime.config.ConfigException;
import io.keyflow.runtime.process.StandardStreams;
import io.keyflow.server.NodeContext;
import io.keyflow.server.config.ConfigFile;
import io.keyflow.server.config.KeyflowConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that runs one node in the foreground. */
abstract class NodeCommand implements Runnable {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The YAML configuration.")
  private Path configFile = Path.of("");

  @Option(
      names = "--insecure",
      description = "Allows listening beyond loopback without TLS and tokens.")
  private boolean insecure;

  @Mixin private SetOption setOption = new SetOption();

  /** Starts the node and returns a future that completes when the process should exit. */
  abstract CompletableFuture<?> startNode(NodeContext context) throws IOException;

  @Override
  public final void run() {
    KeyflowConfig config =
        KeyflowConfig.load(ConfigFile.readSettings(configFile), setOption.getSettings());
    StandardStreams.installNonBlockingStreams();
    ExitLogger.installHook();
    try {
      checkExposure(config);
      Files.createDirectories(config.node().dataDirectory());
      startNode(NodeContext.create(config, Installation.getExamplesJar())).join();
    } catch (IllegalArgumentException e) {
      throw new ConfigException(String.valueOf(e.getMessage()), e);
    } catch (IOException e) {
      throw new CommandException("Cannot start %s: %s".formatted(config.node().name(), e), e);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private void checkExposure(KeyflowConfig config) throws IOException {
    String host = config.node().listenHost();
    if (!insecure
        && !config.security().isEnabled()
        && !Arrays.stream(InetAddress.getAllByName(host))
            .allMatch(InetAddress::isLoopbackAddress)) {
      throw new ConfigException(
          "node.listen-host is %s, so other machines could read and administer this cluster."
                  .formatted(host)
              + " Set the security section (keyflow init writes it), or pass --insecure.");
    }
  }
}
