package io.keyflow.cli.node;

import io.keyflow.runtime.process.StandardStreams;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs why a node's JVM shuts down. The thread that starts a shutdown waits for the hooks, so its
 * name gives the signal and its stack gives the caller of {@code System.exit}.
 */
final class ExitLogger {
  private static final Logger LOG = LoggerFactory.getLogger(ExitLogger.class);
  private static final Pattern SIGNAL_THREAD_NAME = Pattern.compile("(SIG\\w+) handler");
  private static final int MAX_CALLER_FRAME_COUNT = 8;

  private ExitLogger() {}

  /** An exit by the calling thread is not logged, because that thread prints its own error. */
  static void installHook() {
    Thread commandThread = Thread.currentThread();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  logCause(commandThread);
                  StandardStreams.waitUntilWritten();
                },
                "exit-logger"));
  }

  private static void logCause(Thread commandThread) {
    for (Map.Entry<Thread, StackTraceElement[]> entry : Thread.getAllStackTraces().entrySet()) {
      List<StackTraceElement> frames = List.of(entry.getValue());
      if (frames.stream().anyMatch(frame -> isShutdownFrame(frame, "runHooks"))) {
        if (!entry.getKey().equals(commandThread)) {
          LOG.warn(
              "Process {} exits because {}",
              ProcessHandle.current().pid(),
              describeCause(entry.getKey().getName(), frames));
        }
        return;
      }
    }
    LOG.warn("The process exits because a virtual thread called System.exit");
  }

  private static String describeCause(String threadName, List<StackTraceElement> frames) {
    Matcher signal = SIGNAL_THREAD_NAME.matcher(threadName);
    if (signal.matches()) {
      return "it received " + signal.group(1);
    }
    List<StackTraceElement> callers =
        frames.stream()
            .dropWhile(frame -> !isShutdownFrame(frame, "exit"))
            .skip(1)
            .limit(MAX_CALLER_FRAME_COUNT)
            .toList();
    return callers.isEmpty()
        ? "its last non-daemon thread ended"
        : "thread %s called System.exit: %s".formatted(threadName, callers);
  }

  private static boolean isShutdownFrame(StackTraceElement frame, String methodName) {
    return frame.getClassName().equals("java.lang.Shutdown")
        && frame.getMethodName().equals(methodName);
  }
}
