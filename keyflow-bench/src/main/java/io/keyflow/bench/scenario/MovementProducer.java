package io.keyflow.bench.scenario;

import io.keyflow.bench.load.RecordProducer;
import io.keyflow.bench.workload.JsonBuffer;
import io.keyflow.bench.workload.ParcelSampler;
import io.keyflow.bench.workload.RandomBits;
import io.keyflow.bench.workload.Workload;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Writes stock movements to Kafka, and sums them in the oracle. Confined to one thread. */
final class MovementProducer implements AutoCloseable {
  private static final int MAX_QUANTITY = 9;
  private static final int RECENT_DELIVERY_COUNT = 1024;

  private final StockOracle oracle;
  private final Workload workload;
  private final ParcelSampler sampler;
  private final SplittableRandom random;
  private final RecordProducer producer;
  private final JsonBuffer buffer = new JsonBuffer();
  private final int[] recentItems = new int[RECENT_DELIVERY_COUNT];
  private long deliveryCount;

  /** Each {@code streamIndex} gives another sequence of items. */
  MovementProducer(
      StockOracle oracle, Workload workload, int streamIndex, RecordProducer producer) {
    this.oracle = oracle;
    this.workload = workload;
    this.producer = producer;
    sampler = ParcelSampler.createForScans(workload, streamIndex);
    random = new SplittableRandom(RandomBits.getBits(~workload.seed(), streamIndex));
  }

  int sampleItemIndex() {
    return sampler.sampleParcelIndex();
  }

  long getDeliveryCount() {
    return deliveryCount;
  }

  void sendDelivery(int itemIndex) {
    int quantity = 1 + random.nextInt(MAX_QUANTITY);
    oracle.addDelivery(itemIndex, quantity);
    sendMovement(itemIndex, quantity);
    recentItems[(int) (deliveryCount++ % RECENT_DELIVERY_COUNT)] = itemIndex;
  }

  /** Withdraws the whole stock of an item from a job that is keyed by item. */
  void sendWithdrawal(int itemIndex) {
    sendMovement(itemIndex, -oracle.getDeliveredQuantity(itemIndex));
  }

  /** Returns the key index of the last delivery, which must exist. */
  int getLastKeyIndex() {
    return oracle.getKeyIndex(recentItems[(int) ((deliveryCount - 1) % RECENT_DELIVERY_COUNT)]);
  }

  IntStream getRecentKeyIndexes() {
    return Arrays.stream(recentItems).limit(deliveryCount).map(oracle::getKeyIndex);
  }

  RecordProducer getRecordProducer() {
    return producer;
  }

  private void sendMovement(int itemIndex, long quantity) {
    producer.sendRecord(
        workload.skew().selectPartition(random.nextLong(), workload.partitionCount()),
        oracle.encodeMovement(itemIndex, quantity, buffer));
  }

  @Override
  public void close() {
    producer.close();
  }
}
