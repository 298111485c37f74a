package io.keyflow.testsupport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

class ExpectedFailureExtensionTest {
  interface Annotations {
    @ExpectedFailure(bug = "example", message = "stale answer")
    void failAlways();

    @ExpectedFailure(bug = "example", message = "stale answer", intermittent = true)
    void failIntermittently();
  }

  private static Throwable runTest(String methodName, Executable test) throws Exception {
    var expected = Annotations.class.getMethod(methodName).getAnnotation(ExpectedFailure.class);
    return catchThrowable(() -> ExpectedFailureExtension.runTest(expected, test));
  }

  private static Executable createFailingTest(Throwable failure) {
    return () -> {
      throw failure;
    };
  }

  @Test
  void skipsATestThatFailsForTheExpectedReason() throws Exception {
    var failure = new IllegalStateException("wrapper", new AssertionError("a stale answer"));
    assertThat(runTest("failAlways", createFailingTest(failure)))
        .isInstanceOf(TestAbortedException.class);
  }

  @Test
  void reportsAnyOtherFailure() throws Exception {
    var failure = new AssertionError("timeout");
    assertThat(runTest("failAlways", createFailingTest(failure))).isSameAs(failure);
    assertThat(runTest("failIntermittently", createFailingTest(failure))).isSameAs(failure);
  }

  @Test
  void failsAPassingTestUnlessItsBugIsIntermittent() throws Exception {
    assertThat(runTest("failAlways", () -> {})).hasMessageContaining("known issue example passed");
    assertThat(runTest("failIntermittently", () -> {})).isNull();
  }
}
