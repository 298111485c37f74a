package io.keyflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.connector.SinkPublisher;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TransactionTimeoutTest {
  private long nowNanos;
  private final TransactionTimeout timeout = new TransactionTimeout(() -> nowNanos);
  private final List<Long> attemptMinutes = new ArrayList<>();

  @Test
  void sendsMayTakeAsLongAsTheTransactionUnlessConfigured() {
    Map<String, Object> properties = new HashMap<>(Map.of("transaction.timeout.ms", "240000"));
    KafkaSink.extendSendTimeouts(properties);
    assertThat(properties)
        .containsEntry("max.block.ms", 240_000)
        .containsEntry("delivery.timeout.ms", 240_000);

    properties.put("max.block.ms", "1000");
    KafkaSink.extendSendTimeouts(properties);
    assertThat(properties).containsEntry("max.block.ms", "1000");
  }

  @Test
  void growsUntilASlowTransactionCommits() {
    assertThat(publishBatch(Duration.ofMinutes(10), Duration.ofMinutes(15))).isTrue();
    assertThat(attemptMinutes).containsExactly(1L, 2L, 4L, 8L, 15L);
  }

  @Test
  void returnsToTheDefaultWhenTheBrokerRefusesIt() {
    assertThat(publishBatch(Duration.ofMinutes(10), Duration.ofMinutes(3))).isFalse();
    assertThat(attemptMinutes).containsExactly(1L, 2L, 4L, 1L, 2L);
  }

  /** Returns whether one of five attempts commits. */
  private boolean publishBatch(Duration duration, Duration brokerLimit) {
    TransactionTimeout.PublisherFactory broker =
        limit -> {
          attemptMinutes.add(limit.toMinutes());
          if (limit.compareTo(brokerLimit) > 0) {
            throw new IOException("The timeout exceeds transaction.max.timeout.ms");
          }
          return (_, _) -> {
            nowNanos += duration.toNanos();
            if (duration.compareTo(limit) > 0) {
              throw new IOException("The broker has aborted the transaction");
            }
          };
        };
    for (int attemptCount = 0; attemptCount < 5; attemptCount++) {
      try (SinkPublisher publisher = timeout.createPublisher(broker)) {
        publisher.publish(1, SinkBatch.of(_ -> {}));
        return true;
      } catch (IOException _) {
        // The coordinator retries with a new publisher.
      }
    }
    return false;
  }
}
