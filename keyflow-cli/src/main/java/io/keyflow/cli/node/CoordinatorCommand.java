package io.keyflow.cli.node;

import io.keyflow.server.CoordinatorServer;
import io.keyflow.server.NodeContext;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code keyflow coordinator}. */
@Command(name = "coordinator", description = "Runs a coordinator.")
public final class CoordinatorCommand extends NodeCommand {
  @Option(
      names = "--accept-disk",
      description =
          "For one start: vouches that node.data-directory was neither restored nor replaced, so that a majority of the coordinators suffices. If that is wrong, saved checkpoints can be lost.")
  private boolean acceptsDisk;

  @Override
  CompletableFuture<?> startNode(NodeContext context) throws IOException {
    CoordinatorServer.start(context, acceptsDisk);
    // A coordinator needs no orderly shutdown, so it runs until a signal ends the process.
    return new CompletableFuture<>();
  }
}
