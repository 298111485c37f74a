package io.keyflow.operators;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.testsupport.ExpectedFailure;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Healthy keys wait while a task holds the failing ones before them. Allocation measures that work.
 */
class HeldKeyCostTest {
  private static final int KEY_COUNT = 10_000;
  private final IllegalStateException failure = new IllegalStateException("unreachable");

  @Test
  @ExpectedFailure(bug = "65", message = "bytes allocated for failing keys")
  void holdsAKeyWithAtMostTwiceTheWorkOfAnEvent() {
    long healthyBytes = measureAllocatedBytes((event, context) -> context.emit(event));
    long failingBytes =
        measureAllocatedBytes(
            (_, _) -> {
              throw failure;
            });

    assertThat(failingBytes).as("bytes allocated for failing keys").isLessThan(2 * healthyBytes);
  }

  private static long measureAllocatedBytes(KeyedFunction<String, String> function) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    List<byte[]> batches =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> TestOperator.encodeBatch("key" + index, 0, List.of("event")))
            .toList();
    try (var test = new TestOperator(function, _ -> {})) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      batches.forEach(batch -> test.operator.processBatch(batch, 0, batch.length));
      return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }
  }
}
