package io.keyflow.bench.chaos;

import com.sun.jdi.IncompatibleThreadStateException;
import com.sun.jdi.ReferenceType;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VirtualMachine;
import io.keyflow.cli.local.LocalNode;
import io.keyflow.runtime.process.SystemClock;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Pauses a worker together with the clock of its lease, as a hypervisor does. Linux cannot set a
 * running process's monotonic clocks, so the debugger suspends the worker, and makes its {@link
 * SystemClock} subtract the pause. Confined to one thread.
 */
final class ClockStopper {
  private final Map<LocalNode, Long> stoppedNanosByProcess = new HashMap<>();

  /** Pauses {@code worker} while {@code action} runs. */
  void runWhilePaused(LocalNode worker, Runnable action) throws IOException {
    VirtualMachine machine = ThreadSuspender.attachDebugger(worker);
    try {
      ReferenceType clockType = machine.classesByName(SystemClock.class.getName()).getFirst();
      machine.suspend();
      // A running method keeps its old code, and would return a later time than the next call.
      while (machine.allThreads().stream().anyMatch(thread -> isInside(thread, clockType))) {
        machine.resume();
        machine.suspend();
      }
      long startNanos = System.nanoTime();
      action.run();
      long stoppedNanos =
          stoppedNanosByProcess.getOrDefault(worker, 0L) + System.nanoTime() - startNanos;
      stoppedNanosByProcess.put(worker, stoppedNanos);
      machine.redefineClasses(Map.of(clockType, createDelayedClock(stoppedNanos)));
    } finally {
      machine.dispose();
    }
  }

  private static boolean isInside(ThreadReference thread, ReferenceType type) {
    try {
      return thread.frames().stream()
          .anyMatch(frame -> frame.location().declaringType().equals(type));
    } catch (IncompatibleThreadStateException _) {
      return true;
    }
  }

  private static byte[] createDelayedClock(long delayNanos) throws IOException {
    try (InputStream original =
        Objects.requireNonNull(SystemClock.class.getResourceAsStream("SystemClock.class"))) {
      return ClassFile.of()
          .transformClass(
              ClassFile.of().parse(original.readAllBytes()),
              ClassTransform.transformingMethodBodies(
                  method -> method.methodName().equalsString("getElapsedNanos"),
                  (code, element) -> {
                    if (element instanceof ReturnInstruction) {
                      code.loadConstant(delayNanos).lsub();
                    }
                    code.with(element);
                  }));
    }
  }
}
