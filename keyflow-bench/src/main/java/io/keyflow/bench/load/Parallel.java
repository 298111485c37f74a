package io.keyflow.bench.load;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Runs the parts of a bulk operation on one thread each. */
public final class Parallel {
  /** Leaves cores for the clients' I/O threads and for a broker on the same machine. */
  public static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 4, 1, 6);

  private Parallel() {}

  /** Calls {@code task} with each index below {@link #THREAD_COUNT}, and waits for all calls. */
  public static void runParts(String threadName, IntConsumer task) {
    Thread.Builder threads = Thread.ofPlatform().name(threadName + "-", 0).daemon();
    var parts =
        IntStream.range(0, THREAD_COUNT)
            .mapToObj(index -> CompletableFuture.runAsync(() -> task.accept(index), threads::start))
            .toList();
    try {
      parts.forEach(CompletableFuture::join);
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }
}
