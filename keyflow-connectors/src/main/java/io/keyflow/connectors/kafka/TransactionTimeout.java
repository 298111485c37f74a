package io.keyflow.connectors.kafka;

import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.connector.SinkPublisher;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * A sink's default {@code transaction.timeout.ms}. The output is read from the checkpoint store
 * during its transaction, so with a fixed timeout a large batch or a slow store would restart
 * forever. The timeout doubles after each publication that outlasted it and failed. Thread-safe.
 */
final class TransactionTimeout {
  /**
   * Kafka's defaults of the producer's timeout and the broker's {@code transaction.max.timeout.ms}.
   */
  private static final Duration MIN_TIMEOUT = Duration.ofMinutes(1);

  private static final Duration MAX_TIMEOUT = Duration.ofMinutes(15);

  /** Creates a publisher whose transactions have a timeout. */
  interface PublisherFactory {
    SinkPublisher createPublisher(Duration timeout) throws IOException;
  }

  private final LongSupplier nanoClock;
  private volatile Duration nextTimeout = MIN_TIMEOUT;

  TransactionTimeout(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  SinkPublisher createPublisher(PublisherFactory factory) throws IOException {
    Duration timeout = nextTimeout;
    // A broker with a lower limit refuses a raised timeout, so only a slow failure keeps it.
    nextTimeout = MIN_TIMEOUT;
    SinkPublisher delegate = factory.createPublisher(timeout);
    return new SinkPublisher() {
      @Override
      public void publish(long checkpointId, SinkBatch batch) throws IOException {
        long startNanos = nanoClock.getAsLong();
        try {
          delegate.publish(checkpointId, batch);
        } catch (IOException e) {
          if (nanoClock.getAsLong() - startNanos > timeout.toNanos()) {
            nextTimeout = Collections.min(List.of(timeout.multipliedBy(2), MAX_TIMEOUT));
          }
          throw e;
        }
      }

      @Override
      public void preparePublication(long checkpointId, boolean mayBePublished) throws IOException {
        delegate.preparePublication(checkpointId, mayBePublished);
      }

      @Override
      public long getLastPublishedId() {
        return delegate.getLastPublishedId();
      }

      @Override
      public void fenceEarlierPublishers() throws IOException {
        delegate.fenceEarlierPublishers();
      }

      @Override
      public void close() throws IOException {
        delegate.close();
      }
    };
  }
}
