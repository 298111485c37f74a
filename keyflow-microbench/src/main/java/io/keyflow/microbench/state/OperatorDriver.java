package io.keyflow.microbench.state;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.evolution.StageSchema;
import io.keyflow.api.evolution.StateSchema;
import io.keyflow.api.evolution.StateSchema.Conversion;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.KeyedOperator;
import io.keyflow.operators.KeyedOperatorFactory;
import io.keyflow.operators.call.CallGuard;
import io.keyflow.operators.record.KeyedFunctionException;
import io.keyflow.operators.record.OperatorOutput;
import io.keyflow.operators.record.RecordLayout;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.operators.record.RejectedEvent;
import io.keyflow.routing.KeyGroups;
import io.keyflow.state.cold.ColdAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One operator, as one of four workers would hold it, and a generator of its record batches. */
final class OperatorDriver implements AutoCloseable {
  static final int KEY_GROUP_COUNT = KeyGroups.COUNT / 4;
  static final int RECORDS_PER_BATCH = 500;
  static final int RECORDS_PER_CHECKPOINT = 1_000_000;

  private static final int MILLIS_PER_BATCH = 5;

  private final Workload workload;
  private final int itemCount;
  private final int keyGroupCount;
  private final SplittableRandom random = new SplittableRandom();
  private final ByteWriter batch = new ByteWriter();
  private final RecordMetadata metadata = new RecordMetadata();
  private KeyedOperatorFactory<?> factory;
  private KeyedOperator operator;
  private long nowMillis = 1_799_370_000_000L;
  private long sequentialCount;

  OperatorDriver(Workload workload, int itemCount) {
    this(workload, itemCount, KEY_GROUP_COUNT);
  }

  /** {@code keyGroupCount} is at most {@link #KEY_GROUP_COUNT}. */
  OperatorDriver(Workload workload, int itemCount, int keyGroupCount) {
    this.keyGroupCount = keyGroupCount;
    this.workload = workload;
    this.itemCount = itemCount;
    factory = new KeyedOperatorFactory<>(workload.createStage(), random.nextLong());
    operator = factory.createOperator(createOutput());
    operator.rollBack(0);
    for (int keyGroup = 0; keyGroup < keyGroupCount; keyGroup++) {
      operator.adoptKeyGroup(factory.createDetachedKeyGroup(keyGroup));
    }
  }

  KeyedOperatorFactory<?> getFactory() {
    return factory;
  }

  KeyedOperator getOperator() {
    return operator;
  }

  /**
   * Continues after jobs that have alternately added a field to each stored record and removed it.
   * {@code conversionCount} must be even.
   */
  void changeSchema(int conversionCount) {
    StageSchema schema = factory.getSchema();
    List<StateSchema> states =
        schema.states().stream().map(state -> addConversions(state, conversionCount)).toList();
    factory =
        factory.createSuccessor(workload.createStage(), new StageSchema(schema.name(), states));
    operator = factory.takeOver(operator, createOutput(), new CallGuard(), "");
  }

  private static StateSchema addConversions(StateSchema state, int conversionCount) {
    Schema type = state.valueSchema();
    List<Conversion> conversions = new ArrayList<>();
    while (type.kind() == Schema.Kind.RECORD && conversions.size() < conversionCount) {
      var extended =
          new Schema(
              type.kind(),
              Stream.concat(type.names().stream(), Stream.of("added")).toList(),
              Stream.concat(type.children().stream(), Stream.of(Schema.of(Schema.Kind.LONG)))
                  .toList());
      conversions.addAll(List.of(new Conversion(type, extended), new Conversion(extended, type)));
    }
    return new StateSchema(
        state.name(),
        state.kind(),
        state.keySchema(),
        type,
        state.maxLength(),
        List.of(),
        conversions,
        false);
  }

  /** Returns an item from a skewed distribution: a tenth of the items gets 46% of the events. */
  int sampleItem() {
    double uniform = random.nextDouble();
    return (int) (itemCount * uniform * uniform * uniform);
  }

  /** Encodes the next batch: skewed at 100,000 records/s, or in item order at five times that. */
  void generateBatch(boolean isSequential) {
    if (isSequential) {
      generateBatch(() -> (int) (sequentialCount++ % itemCount), 1);
    } else {
      generateBatch(this::sampleItem, MILLIS_PER_BATCH);
    }
  }

  void generateBatch(IntSupplier items, int durationMillis) {
    nowMillis += durationMillis;
    metadata.set(nowMillis, nowMillis, 0, 0);
    batch.reset();
    for (int index = 0; index < RECORDS_PER_BATCH; index++) {
      int item = items.getAsInt();
      int start = batch.reserve(RecordLayout.HEADER_BYTES);
      int keyLength = batch.writeUtf8(workload.getKey(item));
      int payloadStart = batch.getPosition();
      workload.encodeEvent(item, nowMillis, random, batch);
      int keyGroup =
          getKeyGroup(batch.getArray(), payloadStart - keyLength, keyLength) % keyGroupCount;
      RecordLayout.writeHeader(
          batch.getArray(),
          start,
          keyGroup,
          0,
          keyLength,
          batch.getPosition() - payloadStart,
          metadata);
    }
  }

  /** Passes on the records that the generated batch needs, while {@code visitor} returns true. */
  void visitColdKeys(Predicate<ColdAddress> visitor) {
    operator.visitColdKeys(batch.getArray(), 0, batch.getPosition(), visitor);
  }

  /** Runs one duty cycle of a keyed task on the generated batch. */
  void applyBatch() {
    operator.advanceProcessingTime(nowMillis);
    operator.processBatch(batch.getArray(), 0, batch.getPosition());
    operator.runMaintenance();
  }

  /** Generates and applies records, and returns the nanoseconds that applying each one took. */
  double applyRecords(long recordCount, boolean isSequential) {
    long elapsedNanos = 0;
    for (long count = 0; count < recordCount; count += RECORDS_PER_BATCH) {
      generateBatch(isSequential);
      long startNanos = System.nanoTime();
      applyBatch();
      elapsedNanos += System.nanoTime() - startNanos;
    }
    return (double) elapsedNanos / recordCount;
  }

  /** Grows all items together to their full size, and returns the nanoseconds for each record. */
  double preloadItems() {
    return applyRecords((long) itemCount * workload.getEventsPerFullItem(), true);
  }

  @Override
  public void close() {
    operator.close();
  }

  static int getKeyGroup(byte[] key, int offset, int length) {
    return KeyGroups.getKeyGroup(key, offset, length) % KEY_GROUP_COUNT;
  }

  static <O> OperatorOutput<O> createOutput() {
    return createOutput(
        () -> {
          throw new IllegalStateException("The workload has unexpected output");
        });
  }

  static <O> OperatorOutput<O> createOutput(Runnable outputListener) {
    return new OperatorOutput<O>() {
      @Override
      public void emit(O value, RecordMetadata metadata) {
        outputListener.run();
      }

      @Override
      public void rejectEvent(
          String key, RejectedEvent event, String cause, RecordMetadata metadata) {
        throw new IllegalStateException("An event was rejected: " + cause);
      }

      @Override
      public void rejectTimer(String key, TimeDomain domain, long timestamp, String cause) {
        throw new IllegalStateException("A timer was rejected: " + cause);
      }

      @Override
      public void reportFailure(KeyedFunctionException failure) {
        throw failure;
      }

      @Override
      public void beginOutput() {}

      @Override
      public void commitOutput() {}

      @Override
      public void discardOutput() {}

      @Override
      public boolean isFull() {
        return false;
      }
    };
  }
}
