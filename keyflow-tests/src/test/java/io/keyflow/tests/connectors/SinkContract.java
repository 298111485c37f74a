package io.keyflow.tests.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.connector.RecordsRefusedException;
import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.connector.SinkPublisher;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** What the coordinator relies on in the Kafka sink, and therefore in the simulated one. */
public interface SinkContract {
  /** Creates another publisher with the same cluster ID and sink name. */
  SinkPublisher createPublisher() throws IOException;

  /** Prepares the unused sink to refuse a value, and returns that value. */
  String prepareRefusal() throws Exception;

  void assertCommittedValues(String... expected) throws IOException;

  static SinkBatch createBatch(String... values) {
    return consumer -> {
      for (String value : values) {
        consumer.accept(new byte[0], value.getBytes(UTF_8));
      }
    };
  }

  @Test
  default void fencesADeposedPublisherBeforeItsSuccessorPublishes() throws IOException {
    try (SinkPublisher deposed = createPublisher();
        SinkPublisher successor = createPublisher()) {
      deposed.fenceEarlierPublishers();
      deposed.publish(1, createBatch("first"));
      successor.fenceEarlierPublishers();

      assertThatThrownBy(() -> deposed.publish(2, createBatch("kept", "set aside")))
          .isInstanceOf(IOException.class);
      successor.publish(1, createBatch("first"));
      successor.publish(2, createBatch("kept"));
      successor.publish(2, createBatch("kept"));
    }

    assertCommittedValues("first", "kept");
  }

  @Test
  default void namesARefusedRecordAndThenAcceptsTheBatchWithoutIt() throws Exception {
    String refusedValue = prepareRefusal();
    try (SinkPublisher publisher = createPublisher()) {
      publisher.fenceEarlierPublishers();

      assertThatThrownBy(() -> publisher.publish(1, createBatch("a", refusedValue, "b")))
          .isInstanceOfSatisfying(
              RecordsRefusedException.class,
              refusal -> assertThat(refusal.getCausesByIndex()).containsOnlyKeys(1L));
      publisher.publish(1, createBatch("a", "b"));
    }

    assertCommittedValues("a", "b");
  }
}
