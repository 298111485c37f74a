package io.keyflow.bench.network;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.Installation;
import io.keyflow.cli.local.NodeProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs a command again in new user, network and mount namespaces. There it can create networks and
 * mounts without privileges, and they disappear with its processes.
 */
public final class NetworkNamespaces {
  private static final String PARENT_NAMESPACE_VARIABLE = "CHAOS_PARENT_NETWORK_NAMESPACE";
  private static final List<String> UNSHARE =
      List.of("unshare", "--map-root-user", "--net", "--mount");

  private NetworkNamespaces() {}

  /** Returns whether this process was started by {@link #createProcessBuilder}. */
  public static boolean isInside() throws IOException {
    String parentNamespace = System.getenv(PARENT_NAMESPACE_VARIABLE);
    return parentNamespace != null
        && parentNamespace.startsWith("net:[")
        && !parentNamespace.equals(readOwnNamespace());
  }

  public static boolean isSupported() {
    try {
      NodeProcesses.runProgram(
          prefixCommand(
              Stream.of(
                  "sh",
                  "-c",
                  "mount -t tmpfs tmpfs /run && ip netns add test && ip link add type veth && ip rule add from 192.0.2.1 blackhole && echo 1 > /proc/sys/net/ipv4/ip_forward")));
      return true;
    } catch (CommandException _) {
      return false;
    }
  }

  /** Returns a builder that runs {@code command} in new namespaces. */
  public static ProcessBuilder createProcessBuilder(List<String> command) throws IOException {
    var builder = new ProcessBuilder(prefixCommand(command.stream()));
    builder.environment().put(PARENT_NAMESPACE_VARIABLE, readOwnNamespace());
    return builder;
  }

  /** Runs {@code keyflow} with {@code arguments} in new namespaces, and returns its exit code. */
  public static int runKeyflow(List<String> arguments) throws IOException, InterruptedException {
    ProcessBuilder builder =
        createProcessBuilder(
            Stream.concat(Stream.of(Installation.getHome() + "/bin/keyflow"), arguments.stream())
                .toList());
    Process process = builder.inheritIO().start();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  process.destroy();
                  process.onExit().join();
                }));
    return process.waitFor();
  }

  private static List<String> prefixCommand(Stream<String> command) {
    return Stream.concat(UNSHARE.stream(), command).toList();
  }

  private static String readOwnNamespace() throws IOException {
    return Files.readSymbolicLink(Path.of("/proc/self/ns/net")).toString();
  }
}
