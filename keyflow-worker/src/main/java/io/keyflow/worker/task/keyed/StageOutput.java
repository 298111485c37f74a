package io.keyflow.worker.task.keyed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.CapacityExceededException;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.connector.Source;
import io.keyflow.api.graph.IndexNode;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.record.HeldSplitNumbers;
import io.keyflow.operators.record.KeyedFunctionException;
import io.keyflow.operators.record.OperatorOutput;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.operators.record.RecordOrigin;
import io.keyflow.operators.record.RejectedEvent;
import io.keyflow.operators.record.UnroutableEventException;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.shuffle.ChannelWriter;
import io.keyflow.worker.task.MovedSplits;
import io.keyflow.worker.task.RejectedRecord;
import io.keyflow.worker.task.SplitCatalog;
import io.keyflow.worker.task.TaskOutput;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects a keyed task's operator, which outlives attempts, to the edges of the current attempt.
 *
 * <p>Thread ownership: the keyed task's thread. A thread that takes over uses a successor.
 */
final class StageOutput<O> implements OperatorOutput<O> {
  private static final Logger LOG = LoggerFactory.getLogger(StageOutput.class);
  private static final long MIN_LOG_INTERVAL_NANOS = 1_000_000_000;

  private final String stageName;
  private final Map<String, Source> sources;
  private final Clock clock;
  private final Consumer<StageOutput<O>> successorListener;
  private @Nullable TaskOutput<O> edges;
  private @Nullable SplitCatalog splits;
  private long nextLogNanos;

  StageOutput(
      String stageName,
      Map<String, Source> sources,
      Clock clock,
      Consumer<StageOutput<O>> successorListener) {
    this.sources = sources;
    this.stageName = stageName;
    this.clock = clock;
    this.successorListener = successorListener;
  }

  void connectEdges(TaskOutput<O> newEdges, SplitCatalog newSplits) {
    edges = newEdges;
    splits = newSplits;
  }

  TaskOutput<O> getEdges() {
    return requireNonNull(edges);
  }

  @Override
  public void beginOutput() {
    getEdges().beginProvisionalOutput();
  }

  @Override
  public void emit(O value, RecordMetadata metadata) {
    try {
      getEdges().emitProvisionally(value, metadata);
    } catch (UnroutableEventException | DecodeException e) {
      getEdges()
          .rejectProvisionally(
              createRejection(String.valueOf(e.getMessage()), metadata)
                  .addText("value", UnroutableEventException.describeEvent(value, e)));
    } catch (CapacityExceededException e) {
      throw new IllegalStateException(
          "The output of one call to one stage or sink exceeds the limit of %d bytes"
              .formatted(ChannelWriter.MAX_BUFFER_BYTES));
    }
  }

  @Override
  public void emitIndexUpdate(int edgePosition, IndexNode.Update update, RecordMetadata metadata) {
    getEdges().emitIndexUpdate(edgePosition, update, metadata);
  }

  @Override
  public void rejectEvent(String key, RejectedEvent event, String cause, RecordMetadata metadata) {
    getEdges().rejectProvisionally(createRejection(cause, metadata).addEvent(key, event, metadata));
  }

  @Override
  public void rejectTimer(String key, TimeDomain domain, long timestamp, String cause) {
    getEdges()
        .rejectProvisionally(
            createRejection(cause, new RecordMetadata())
                .addText("timer", domain.name())
                .addText("key", key)
                .addContent(OperatorOutput.describeTimer(domain, timestamp).getBytes(UTF_8)));
  }

  @Override
  public void commitOutput() {
    getEdges().commitProvisionalOutput();
  }

  @Override
  public void discardOutput() {
    getEdges().discardProvisionalOutput();
  }

  @Override
  public boolean isFull() {
    return !getEdges().hasCredit();
  }

  @Override
  public void reportFailure(KeyedFunctionException failure) {
    long nowNanos = clock.getElapsedNanos();
    if (nowNanos >= nextLogNanos) {
      nextLogNanos = nowNanos + MIN_LOG_INTERVAL_NANOS;
      String origin =
          requireNonNull(splits).describeOrigin(failure.getSplit(), failure.getSourceOffset());
      try {
        LOG.error("{} (input: {})", failure.getMessage(), origin, failure.getCause());
      } catch (RuntimeException | StackOverflowError _) {
        // The cause's methods are the job's code.
        LOG.error("{} (input: {})", failure.getMessage(), origin);
      }
    }
  }

  @Override
  public @Nullable RecordOrigin findOrigin(int split) {
    return requireNonNull(splits)
        .findSplit(split)
        .map(id -> new RecordOrigin(id.getSource(), id.getSplit()))
        .orElse(null);
  }

  @Override
  public boolean isOriginRemoved(RecordOrigin origin) {
    return requireNonNull(splits).isOriginRemoved(origin.source(), origin.partition());
  }

  @Override
  public String findPresentSource(RecordOrigin origin) {
    return MovedSplits.findPresentSource(origin, requireNonNull(splits), sources);
  }

  @Override
  public int findSplit(RecordOrigin origin) {
    int number =
        requireNonNull(splits)
            .getNumber(
                SplitId.newBuilder()
                    .setSource(origin.source())
                    .setSplit(origin.partition())
                    .build());
    return number < 0 ? RecordLayout.NO_SPLIT : HeldSplitNumbers.addMark(number);
  }

  @Override
  public OperatorOutput<O> createSuccessor() {
    var successor = new StageOutput<>(stageName, sources, clock, successorListener);
    successor.connectEdges(getEdges().createSuccessor(), requireNonNull(splits));
    successorListener.accept(successor);
    return successor;
  }

  private RejectedRecord createRejection(String cause, RecordMetadata metadata) {
    return new RejectedRecord(
            requireNonNull(splits), metadata.getSplit(), metadata.getSourceOffset(), cause)
        .addText("stage", stageName);
  }
}
