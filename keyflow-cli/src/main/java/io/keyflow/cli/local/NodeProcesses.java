package io.keyflow.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.Installation;
import io.keyflow.cli.KeyflowCommand;
import io.keyflow.cli.Polling;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Starts and signals the JVMs of local nodes. */
public final class NodeProcesses {
  private static final int MAX_LARGE_WORKER_COUNT = 8;
  private static final Duration PROCESS_TIMEOUT = Duration.ofSeconds(60);
  private static final int LOG_TAIL_LINE_COUNT = 12;

  private NodeProcesses() {}

  /** Starts {@code node} from its configuration file and returns the process ID. */
  static long startProcess(LocalNode node, int workerCount, NodeCustomizer customizer) {
    try {
      var builder = new ProcessBuilder(buildCommand(node, workerCount, customizer));
      Path jarDirectory =
          customizer.getHome(node).resolve(node.role() == NodeRole.KAFKA ? "kafka" : "lib");
      builder.environment().put("CLASSPATH", AotCache.createClassPath(jarDirectory));
      Process process =
          builder
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(node.getLogFile().toFile()))
              .start();
      process.getOutputStream().close();
      // The arguments that identify a process are unreadable while a command prefix executes the
      // JVM.
      Polling.waitUntil(
          PROCESS_TIMEOUT,
          () ->
              !process.isAlive()
                  || (process.info().command().orElse("").endsWith("java")
                      && node.withPid(process.pid()).findProcess().isPresent()));
      return process.pid();
    } catch (IOException e) {
      throw new CommandException("Cannot start %s: %s".formatted(node.name(), e.getMessage()), e);
    }
  }

  /** Throws if the node exits before it accepts connections. */
  static void waitUntilListening(LocalNode node) {
    if (!Polling.waitUntil(
        PROCESS_TIMEOUT, () -> node.findProcess().isEmpty() || isListening(node))) {
      throw new CommandException(
          "%s (process %d) does not accept connections after %d s. Its log is %s"
              .formatted(node.name(), node.pid(), PROCESS_TIMEOUT.toSeconds(), node.getLogFile()));
    }
    if (node.findProcess().isEmpty()) {
      throw createExitException(node);
    }
  }

  private static boolean isListening(LocalNode node) {
    try (var _ = new Socket(node.getAddress().host(), node.getAddress().port())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static List<String> buildCommand(
      LocalNode node, int workerCount, NodeCustomizer customizer) {
    Path home = customizer.getHome(node);
    // Nodes share the launcher's process group. The kernel sends SIGHUP to all its members when the
    // terminal closes, and when the group is orphaned while one member is stopped.
    var command = new ArrayList<>(List.of("nohup"));
    command.addAll(customizer.getCommandPrefix(node));
    command.addAll(
        List.of(
            Installation.getJavaExecutable(),
            node.getMarkerOption(),
            "@" + home.resolve("conf/common.jvm"),
            "@" + home.resolve("conf/" + node.role() + ".jvm")));
    if (node.role() == NodeRole.WORKER && workerCount > MAX_LARGE_WORKER_COUNT) {
      command.add("@" + home.resolve("conf/small-worker.jvm"));
    }
    command.addAll(customizer.getAotOptions(node));
    command.addAll(customizer.getJvmOptions(node));
    if (node.role() == NodeRole.KAFKA) {
      command.addAll(List.of("kafka.Kafka", node.getConfigFile().toString()));
      return command;
    }
    command.addAll(
        List.of(
            "-Dkeyflow.home=" + home,
            KeyflowCommand.class.getName(),
            node.role().toString(),
            "--config",
            node.getConfigFile().toString()));
    if (!node.getAddress().host().startsWith("127.")) {
      command.add("--insecure");
    }
    return command;
  }

  static void sendSignal(List<LocalNode> nodes, String signalName) {
    var command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signalName));
    for (LocalNode node : nodes) {
      command.add(
          Long.toString(node.findProcess().orElseThrow(() -> createExitException(node)).pid()));
    }
    runProgram(command);
  }

  /**
   * Sends SIGKILL to all of {@code nodes}, then waits until they have exited and released their
   * ports.
   */
  static void killProcesses(List<LocalNode> nodes) {
    List<LocalNode> runningNodes =
        nodes.stream().filter(node -> node.findProcess().isPresent()).toList();
    runningNodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    for (LocalNode node : runningNodes) {
      if (!Polling.waitUntil(
          PROCESS_TIMEOUT, () -> node.findProcess().isEmpty() && PortAllocator.isBlockFree(node))) {
        throw new CommandException(
            "%s (process %d) did not exit after SIGKILL".formatted(node.name(), node.pid()));
      }
    }
  }

  /** Runs a short program to completion, and returns its output. */
  public static String runProgram(List<String> command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new CommandException("%s failed: %s".formatted(command, output));
      }
      return output;
    } catch (IOException e) {
      throw new CommandException("Cannot run %s: %s".formatted(command, e.getMessage()), e);
    }
  }

  static CommandException createExitException(LocalNode node) {
    String message = "%s is not running. Its log is %s".formatted(node.name(), node.getLogFile());
    try {
      // A node that writes an ahead-of-time cache does so after it has reported its error.
      List<String> lines =
          new String(Files.readAllBytes(node.getLogFile()), UTF_8)
              .lines()
              .filter(line -> !line.contains("AOT") && !line.contains("[aot"))
              .toList();
      return new CommandException(
          message
              + ", which ends with:\n"
              + String.join(
                  "\n",
                  lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size())));
    } catch (IOException e) {
      return new CommandException(message, e);
    }
  }
}
