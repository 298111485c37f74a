package io.keyflow.runtime;

import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Runs a blocking call on one executor, and reports its outcome on another. */
public final class BlockingCalls {
  private BlockingCalls() {}

  public static <T> void startCall(
      Executor callExecutor,
      Callable<T> call,
      Executor callbackExecutor,
      Consumer<T> onResult,
      Consumer<Exception> onFailure) {
    callExecutor.execute(
        () -> {
          T result;
          try {
            result = call.call();
          } catch (Exception failure) {
            callbackExecutor.execute(() -> onFailure.accept(failure));
            return;
          }
          callbackExecutor.execute(() -> onResult.accept(result));
        });
  }
}
