package io.keyflow.operators.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CallGuardTest {
  private static final Duration INTERVAL = Duration.ofMillis(200);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final CallGuard guard = new CallGuard();
  private long nowNanos;

  @BeforeEach
  void bindThread() {
    guard.bindThread();
  }

  @Test
  void pauseOfTheProcessDoesNotCount() {
    guard.beginCall();
    supervise(10);
    nowNanos += Duration.ofHours(1).toNanos();
    supervise(10);

    guard.checkActive();
    assertThat(guard.endCall(null)).isNull();
  }

  @Test
  void successiveSlowCallsDoNotAddUp() {
    for (int index = 0; index < 10; index++) {
      guard.beginCall();
      supervise(45);
      assertThat(guard.endCall(null)).isNull();
    }
  }

  @Test
  void cancelledCallFailsEvenIfItReturnsAndLeavesNoInterrupt() {
    guard.beginCall();
    assertThat(supervise(53)).isFalse();

    assertThat(Thread.currentThread().isInterrupted()).isTrue();
    assertThatThrownBy(guard::checkActive).isInstanceOf(CallTimeoutException.class);
    assertThat(guard.endCall(null)).hasMessageContaining("worker.function-timeout (10000 ms)");
    assertThat(Thread.currentThread().isInterrupted()).isFalse();
    guard.beginCall();
    guard.checkActive();
    assertThat(guard.endCall(null)).isNull();
  }

  @Test
  void abandonedCallCannotEnd() {
    guard.beginCall();
    assertThat(supervise(60)).isTrue();

    assertThat(guard.getAbandonedCallFailure().isAbandoned()).isTrue();
    assertThatThrownBy(() -> guard.endCall(null)).isInstanceOf(CallAbandonedError.class);
  }

  @Test
  void clearsAnInterruptFlagThatTheCallHasSet() {
    guard.beginCall();
    Thread.currentThread().interrupt();
    assertThat(guard.endCall(null)).isNull();
    assertThat(Thread.interrupted()).isFalse();
  }

  @Test
  void blamesTheWorkerForASecondHangUnlessItIsARetry() {
    for (boolean isRetry : new boolean[] {false, true}) {
      CallGuard successor = guard.createSuccessor();
      if (isRetry) {
        successor.markNextCallAsRetry();
      }
      successor.beginCall();
      for (int index = 1; index < 40; index++) {
        successor.supervise(index * INTERVAL.toNanos(), INTERVAL, TIMEOUT);
      }
      assertThat(successor.isInputSuspected(TIMEOUT)).isEqualTo(isRetry);
    }
  }

  private boolean supervise(int intervalCount) {
    boolean isAbandoned = false;
    for (int index = 0; index < intervalCount; index++) {
      nowNanos += INTERVAL.toNanos();
      isAbandoned |= guard.supervise(nowNanos, INTERVAL, TIMEOUT);
    }
    return isAbandoned;
  }
}
