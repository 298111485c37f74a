package io.keyflow.testsupport.connector;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.connector.AccessProbe;
import io.keyflow.api.connector.RecordsRefusedException;
import io.keyflow.api.connector.Sink;
import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.connector.SinkPublisher;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.FaultPeriod;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;

/**
 * A transactional sink that, like the Kafka sink, commits its progress marker together with the
 * records.
 */
public final class SimulatedSink {
  private final FaultPeriod intermittentErrors;
  private final FaultPeriod refusals;
  private final EventQueue events;
  private final Set<String> values = new HashSet<>();
  private final Set<String> refusedValues = new HashSet<>();
  private ObjLongConsumer<String> publicationListener = (_, _) -> {};
  private long publishedCheckpointId = -1;
  private long publisherEpoch;
  private Duration publicationDuration = Duration.ZERO;

  public SimulatedSink(EventQueue events) {
    this.events = events;
    this.refusals = new FaultPeriod(events);
    this.intermittentErrors = new FaultPeriod(events);
  }

  /** While it is active, the sink refuses one value in 32. */
  public FaultPeriod getRefusals() {
    return refusals;
  }

  public void setPublicationDuration(Duration duration) {
    publicationDuration = duration;
  }

  public FaultPeriod getIntermittentErrors() {
    return intermittentErrors;
  }

  /** Returns the published values. The job's are all distinct, so a duplicate fails the run. */
  public Set<String> getValues() {
    return values;
  }

  /** Returns whether the sink has ever refused {@code value}. */
  public boolean hasRefused(String value) {
    return refusedValues.contains(value);
  }

  /** Reports each published value with its checkpoint ID, in the order of publication. */
  public void setPublicationListener(ObjLongConsumer<String> listener) {
    publicationListener = listener;
  }

  private void checkValues(List<String> transaction) throws RecordsRefusedException {
    Map<Long, String> causesByIndex = new TreeMap<>();
    for (int index = 0;
        refusals.isActive() && index < transaction.size() && causesByIndex.size() < 16;
        index++) {
      if (transaction.get(index).hashCode() % 32 == 0) {
        refusedValues.add(transaction.get(index));
        causesByIndex.put((long) index, "Injected fault: the value is invalid");
      }
    }
    if (!causesByIndex.isEmpty()) {
      throw new RecordsRefusedException(causesByIndex);
    }
  }

  private void publishBatch(long epoch, long checkpointId, SinkBatch batch) throws IOException {
    List<String> transaction = new ArrayList<>();
    batch.forEachRecord((_, value) -> transaction.add(new String(value, UTF_8)));
    if (publicationDuration.isPositive()) {
      events.runFor(publicationDuration);
    }
    intermittentErrors.injectFailure(0.7, "the sink is unavailable");
    if (epoch != publisherEpoch) {
      throw new IOException("A later publisher has fenced this one");
    }
    if (checkpointId > publishedCheckpointId) {
      checkValues(transaction);
      publishedCheckpointId = checkpointId;
      transaction.forEach(
          value ->
              events.checkInvariant(
                  values.add(value),
                  () -> "P3: checkpoint %d published %s again".formatted(checkpointId, value)));
      transaction.forEach(value -> publicationListener.accept(value, checkpointId));
    }
    intermittentErrors.injectFailure(0.7, "the reply to a committed transaction was lost");
  }

  /** Returns one node's view, which also fails during {@code nodeOutage}. */
  public Sink createNodeView(FaultPeriod nodeOutage) {
    return new Sink() {
      @Override
      public SinkPublisher createPublisher(String clusterId, String sinkName) {
        return new SinkPublisher() {
          private long epoch;

          @Override
          public void fenceEarlierPublishers() throws IOException {
            createProbe().checkAccess();
            epoch = ++publisherEpoch;
          }

          @Override
          public void publish(long checkpointId, SinkBatch batch) throws IOException {
            createProbe().checkAccess();
            publishBatch(epoch, checkpointId, batch);
          }
        };
      }

      @Override
      public AccessProbe createProbe() {
        return () -> nodeOutage.injectFailure(1, "this node has no route to the sink");
      }
    };
  }
}
