package io.keyflow.cli.node;

import io.keyflow.runtime.process.StandardStreams;
import io.keyflow.server.NodeContext;
import io.keyflow.server.WorkerServer;
import io.keyflow.worker.WorkerNode;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;

/** {@code keyflow worker}. */
@Command(
    name = "worker",
    description = "Runs a worker. SIGTERM moves its key groups to other workers before it exits.")
public final class WorkerCommand extends NodeCommand {
  @Override
  CompletableFuture<?> startNode(NodeContext context) throws IOException {
    WorkerNode node = WorkerServer.start(context);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  if (!node.getTermination().isDone()) {
                    node.drain();
                    StandardStreams.waitUntilWritten();
                  }
                },
                "drain"));
    return node.getTermination();
  }
}
