package io.keyflow.worker.dataflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.graph.InvalidParameterException;
import io.keyflow.operators.view.KeyHeldException;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.routing.KeyGroups;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.shuffle.TaskPartitioner;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads each view of a prepared job for keys that its warm-up has processed. A view fails the job
 * if it hangs, cannot link a class, or throws for all keys (J2).
 *
 * <p>Thread ownership: {@link #readViews} runs on a thread that may block.
 */
final class ViewWarmUp {
  /** Above the invocation counts at which the JVM optimizes a method. */
  private static final int READ_COUNT_PER_VIEW = 10_000;

  private static final long MAX_NANOS_PER_VIEW = 100_000_000;

  private final JobStages job;
  private final Clock clock;
  private final List<List<String>> keysByStage;
  private volatile String viewName = "";
  private @Nullable Thread thread;

  ViewWarmUp(JobRuntime job, Clock clock) {
    this.job = job;
    this.clock = clock;
    keysByStage =
        job.getTasks().stages().stream()
            .map(
                stage ->
                    stage.stream()
                        .flatMap(task -> task.getStatistics().drainSampledKeys().stream())
                        .distinct()
                        .toList())
            .toList();
  }

  /** Returns why the job must not run, if it must not. */
  Optional<String> readViews() {
    setThread(Thread.currentThread());
    try {
      Optional<String> failure = Optional.empty();
      for (int stageIndex = 0; stageIndex < keysByStage.size(); stageIndex++) {
        var views = job.getCode().graph().stages().get(stageIndex).views();
        for (int viewIndex = 0; viewIndex < views.size() && failure.isEmpty(); viewIndex++) {
          viewName = views.get(viewIndex).name();
          failure =
              readView(stageIndex, viewIndex)
                  .map(cause -> "View '%s' fails: %s".formatted(viewName, cause));
        }
      }
      return failure;
    } finally {
      setThread(null);
    }
  }

  /** Interrupts the read in progress, and returns the failure. */
  synchronized String cancelAfterTimeout(Duration timeout) {
    if (thread != null) {
      thread.interrupt();
    }
    return "View '%s' did not return within worker.function-timeout (%d ms)."
        .formatted(viewName, timeout.toMillis());
  }

  private synchronized void setThread(@Nullable Thread readingThread) {
    thread = readingThread;
  }

  private Optional<Throwable> readView(int stageIndex, int viewIndex) {
    List<String> keys = keysByStage.get(stageIndex);
    List<ViewReader> readers =
        IntStream.range(0, job.getKeyedTaskCount())
            .mapToObj(taskIndex -> job.createViewReader(stageIndex, taskIndex))
            .toList();
    long deadlineNanos = clock.getElapsedNanos() + MAX_NANOS_PER_VIEW;
    // The few keys of an almost idle job need no compiled code.
    int readCount = Math.min(READ_COUNT_PER_VIEW, keys.size() * keys.size());
    Throwable failure = null;
    int failureCount = 0;
    boolean hasSucceeded = false;
    for (int index = 0;
        index < readCount
            && (index < WarmUpCheck.MIN_FAILED_KEY_COUNT
                || clock.getElapsedNanos() < deadlineNanos);
        index++) {
      byte[] key = keys.get(index % keys.size()).getBytes(UTF_8);
      int keyGroup = KeyGroups.getKeyGroup(key, 0, key.length);
      ViewReader reader = readers.get(TaskPartitioner.getTaskIndex(keyGroup, readers.size()));
      try {
        hasSucceeded |=
            reader.readPage(viewIndex, keyGroup, key, key.length, Map.of())
                == ViewReader.Result.FOUND;
      } catch (KeyHeldException _) {
        // The stage has failed for the key, not the view.
      } catch (InvalidParameterException _) {
        return Optional.empty(); // The view has a required parameter.
      } catch (LinkageError e) {
        return Optional.of(e);
      } catch (RuntimeException | StackOverflowError | AssertionError e) {
        failure = e;
        failureCount += index < keys.size() ? 1 : 0;
      }
    }
    return hasSucceeded || failureCount < WarmUpCheck.MIN_FAILED_KEY_COUNT
        ? Optional.empty()
        : Optional.ofNullable(failure);
  }
}
