package io.keyflow.operators;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.held.HeldEventDescription;
import io.keyflow.operators.held.HeldEvents;
import io.keyflow.operators.record.KeyedFunctionException;
import io.keyflow.operators.record.OperatorOutput;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.operators.record.RecordOrigin;
import io.keyflow.operators.record.RejectedEvent;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.StateSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** An operator on string events, with every key in key group 0, that collects its output. */
final class TestOperator implements OperatorOutput<String>, AutoCloseable {
  final StageNode<String> stage;
  final KeyedOperatorFactory<String> factory;
  final KeyedOperator operator;
  final List<String> outputs = new ArrayList<>();
  final List<KeyedFunctionException> failures = new ArrayList<>();
  private int committedOutputCount;
  int outputCapacity = Integer.MAX_VALUE;

  @SuppressWarnings("unchecked")
  TestOperator(KeyedFunction<String, String> function, Consumer<Stage<String>> declarations) {
    Job job =
        builder ->
            declarations.accept(
                builder
                    .readJson("input", String.class)
                    .keyBy(Codecs.STRING, event -> event)
                    .process("stage", function));
    stage = (StageNode<String>) JobBuilder.buildGraph(job).stages().getFirst();
    factory = new KeyedOperatorFactory<>(stage, 1);
    operator = factory.createOperator(this);
    operator.rollBack(0);
    operator.adoptKeyGroup(factory.createDetachedKeyGroup(0));
  }

  /** Encodes events of split 3, with their index as the source offset. */
  static byte[] encodeBatch(String key, long timestamp, List<String> events) {
    var batch = new ByteWriter();
    var metadata = new RecordMetadata();
    for (int index = 0; index < events.size(); index++) {
      metadata.set(timestamp, timestamp, 3, index);
      int start = batch.reserve(RecordLayout.HEADER_BYTES);
      int keyLength = batch.writeUtf8(key);
      int payloadStart = batch.getPosition();
      Codecs.STRING.encode(events.get(index), batch);
      RecordLayout.writeHeader(
          batch.getArray(), start, 0, 0, keyLength, batch.getPosition() - payloadStart, metadata);
    }
    return batch.toByteArray();
  }

  void sendEvents(String key, long timestamp, String... events) {
    byte[] batch = encodeBatch(key, timestamp, List.of(events));
    assertThat(operator.processBatch(batch, 0, batch.length)).isEqualTo(batch.length);
  }

  List<HeldEventDescription> listFailedItems() {
    return operator.getHeldEvents().listFailedItems("", Integer.MAX_VALUE);
  }

  void retryFailedItems() {
    listFailedItems().forEach(item -> operator.getHeldEvents().retryItem(item.id()));
    applyDueItems();
  }

  void rejectFailedItems(boolean rejectsLaterFailures) {
    listFailedItems()
        .forEach(item -> operator.getHeldEvents().rejectItem(item.id(), rejectsLaterFailures));
    applyDueItems();
  }

  void applyDueItems() {
    HeldEvents.Outcome outcome;
    do {
      outcome = operator.getHeldEvents().applyNextItem();
    } while (outcome != HeldEvents.Outcome.IDLE);
  }

  /** Returns the first view's JSON, or the name of the result if there is none. */
  String readView(String key) {
    ViewReader reader = operator.createViewReader();
    byte[] bytes = key.getBytes(UTF_8);
    ViewReader.Result result = reader.readView(0, 0, bytes, 0, bytes.length);
    return result == ViewReader.Result.FOUND
        ? new String(reader.getJsonArray(), 0, reader.getJsonLength(), UTF_8)
        : result.name();
  }

  /** Takes a checkpoint on the previous one and applies its block to {@code target}. */
  void copyCheckpoint(long checkpointId, DetachedKeyGroup target) {
    try (StateSnapshot snapshot =
        operator.snapshot(checkpointId, checkpointId - 1, SnapshotMode.INCREMENTAL)) {
      byte[] block = snapshot.getBlocks().getFirst().toByteArray();
      target.applyBlock(checkpointId, block, 0, block.length);
    }
  }

  @Override
  public void emit(String value, RecordMetadata metadata) {
    outputs.add(value + "@" + metadata.getTimestamp());
  }

  @Override
  public void rejectEvent(String key, RejectedEvent event, String cause, RecordMetadata metadata) {
    outputs.add("rejected %s %s: %s".formatted(key, new String(event.json(), UTF_8), cause));
  }

  @Override
  public void rejectTimer(String key, TimeDomain domain, long timestamp, String cause) {
    outputs.add("rejected %s %s %d: %s".formatted(key, domain, timestamp, cause));
  }

  @Override
  public void beginOutput() {
    committedOutputCount = outputs.size();
  }

  @Override
  public void commitOutput() {}

  @Override
  public void discardOutput() {
    outputs.subList(committedOutputCount, outputs.size()).clear();
  }

  @Override
  public void reportFailure(KeyedFunctionException failure) {
    failures.add(failure);
  }

  @Override
  public RecordOrigin findOrigin(int split) {
    return new RecordOrigin("input", String.valueOf(split));
  }

  @Override
  public int findSplit(RecordOrigin origin) {
    return Integer.parseInt(origin.partition());
  }

  @Override
  public OperatorOutput<String> createSuccessor() {
    return this;
  }

  @Override
  public boolean isFull() {
    return outputs.size() >= outputCapacity;
  }

  @Override
  public void close() {
    operator.close();
  }
}
