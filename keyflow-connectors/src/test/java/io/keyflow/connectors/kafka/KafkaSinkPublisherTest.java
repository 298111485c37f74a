package io.keyflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaSinkPublisherTest {
  /** The caller replaces a publisher that throws. Without a step back, it uses its producer. */
  @ParameterizedTest
  @CsvSource({"-5001,has stepped back", "-5000,start transactions", "3600000,start transactions"})
  void usesNoProducerAfterTheWallClockHasSteppedBack(long stepMillis, String expectedMessage)
      throws IOException {
    var offsetMillis = new AtomicLong();
    try (var silentBroker = new ServerSocket(0, 10, InetAddress.ofLiteral("127.0.0.1"))) {
      Map<String, Object> properties =
          Map.of(
              "bootstrap.servers",
              "127.0.0.1:" + silentBroker.getLocalPort(),
              "max.block.ms",
              10,
              "request.timeout.ms",
              500);
      try (var publisher =
          new KafkaSinkPublisher(
              new TopicClient("output", properties),
              "output",
              "id",
              properties,
              offsetMillis::get)) {
        offsetMillis.set(stepMillis);

        assertThatIOException()
            .isThrownBy(() -> publisher.preparePublication(1, false))
            .withMessageContaining(expectedMessage);
      }
    }
  }
}
