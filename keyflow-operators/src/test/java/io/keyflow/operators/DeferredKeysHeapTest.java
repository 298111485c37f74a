package io.keyflow.operators;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.time.TimeDomain;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The events of a deferred key need not fit in the heap. */
class DeferredKeysHeapTest {
  private static final int EVENT_COUNT = 1000;
  private static final int EVENT_BYTES = 100_000;

  @Test
  void appliesDeferredEventsThatExceedTheHeap() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:MaxDirectMemorySize=1g",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                DeferredKeysHeapTest.class.getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  public static void main(String[] arguments) {
    try (var test =
        new TestOperator(
            (_, context) -> {
              context.registerTimer(TimeDomain.PROCESSING_TIME, context.getProcessingTime() + 2000);
              context.emit("applied");
            },
            _ -> {})) {
      ReplayClock clock = ReplayClockTest.createClock(false);
      test.operator.setReplayClock(clock);
      for (int index = 0; index < EVENT_COUNT; index++) {
        test.sendEvents("key", 0, "x".repeat(EVENT_BYTES));
      }
      assertThat(test.outputs).isEmpty();

      clock.advanceTime(clock.getWallMillis(), true, true);
      test.operator.getHeldEvents().releaseDeferredKeys(false);
      test.applyDueItems();

      assertThat(test.outputs).hasSize(EVENT_COUNT);
    }
  }
}
