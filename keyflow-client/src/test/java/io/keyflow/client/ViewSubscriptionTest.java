package io.keyflow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.keyflow.client.router.Envelope;
import io.netty.util.internal.PlatformDependent;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ViewSubscriptionTest {
  static List<Throwable> listFailures() {
    return List.of(new IOException("checked"), new AssertionError("error"));
  }

  @ParameterizedTest
  @MethodSource("listFailures")
  void passesNoFailureOfAListenerToTheRouter(Throwable failure) {
    var subscription =
        new ViewSubscription<>(
            "", envelope -> 1, answer -> PlatformDependent.throwException(failure));
    String json = "{\"key\":\"\",\"attempt\":1,\"version\":1,\"lag_ms\":0,\"value\":1}";
    List<Envelope> answers = List.of(Envelope.parse(json.getBytes(UTF_8)));

    assertThatCode(() -> subscription.onAnswers(answers)).doesNotThrowAnyException();
  }
}
