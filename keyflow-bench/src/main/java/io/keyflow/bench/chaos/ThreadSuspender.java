package io.keyflow.bench.chaos;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VMDisconnectedException;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import io.keyflow.bench.network.VirtualNetwork;
import io.keyflow.cli.CommandException;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.routing.Endpoint;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * Hangs one task thread of a worker through the JVM's debugger interface, so the product needs no
 * hook.
 */
final class ThreadSuspender {
  private static final Pattern TASK_THREAD_NAME = Pattern.compile("(stage|source)-.*");

  private ThreadSuspender() {}

  /** The debugger port is unauthenticated, so use this only on a {@link VirtualNetwork}. */
  static String getJvmOption(LocalNode worker) {
    return "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address="
        + getDebuggerEndpoint(worker);
  }

  /** Suspends a random task thread, and returns how to resume it. */
  static Runnable suspendTask(LocalNode worker, RandomGenerator random) {
    VirtualMachine machine = attachDebugger(worker);
    List<ThreadReference> tasks =
        machine.allThreads().stream()
            .filter(thread -> TASK_THREAD_NAME.matcher(thread.name()).matches())
            .sorted(Comparator.comparing(ThreadReference::name))
            .toList();
    if (tasks.isEmpty()) {
      throw new CommandException(
          "%s has no thread whose name matches %s.".formatted(worker.name(), TASK_THREAD_NAME));
    }
    tasks.get(random.nextInt(tasks.size())).suspend();
    return () -> {
      try {
        machine.dispose();
      } catch (VMDisconnectedException _) {
        // The worker has exited, which the run detects separately.
      }
    };
  }

  /** A worker has its own network namespace, in which the port after its block is free. */
  private static Endpoint getDebuggerEndpoint(LocalNode worker) {
    return new Endpoint(
        worker.getAddress().host(), worker.getAddress().getTransferEndpoint().port() + 1);
  }

  static VirtualMachine attachDebugger(LocalNode worker) {
    Endpoint endpoint = getDebuggerEndpoint(worker);
    AttachingConnector connector =
        Bootstrap.virtualMachineManager().attachingConnectors().stream()
            .filter(candidate -> candidate.name().equals("com.sun.jdi.SocketAttach"))
            .findFirst()
            .orElseThrow();
    var arguments = connector.defaultArguments();
    Objects.requireNonNull(arguments.get("hostname")).setValue(endpoint.host());
    Objects.requireNonNull(arguments.get("port")).setValue(Integer.toString(endpoint.port()));
    try {
      return connector.attach(arguments);
    } catch (IOException | IllegalConnectorArgumentsException exception) {
      throw new CommandException(
          "Cannot attach a debugger to %s: %s".formatted(endpoint, exception), exception);
    }
  }
}
