package io.keyflow.bench.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.bench.workload.JsonBuffer;
import io.keyflow.bench.workload.RandomBits;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Defines the items of a seed, and sums what was produced for each. It shares no code with the
 * jobs. A key index identifies an item, or a warehouse if the job is keyed by warehouse.
 * Thread-safe.
 *
 * <p>Invariant: an item gets no delivery after its removal.
 */
final class StockOracle {
  static final int WAREHOUSE_COUNT = 1000;

  private static final String ITEM_PREFIX = "item-";
  private static final String WAREHOUSE_PREFIX = "warehouse-";
  private static final byte[] ITEM_FIELD = ("{\"item_id\":\"" + ITEM_PREFIX).getBytes(UTF_8);
  private static final byte[] WAREHOUSE_FIELD =
      ("\",\"warehouse_id\":\"" + WAREHOUSE_PREFIX).getBytes(UTF_8);
  private static final byte[] QUANTITY_FIELD = "\",\"quantity\":".getBytes(UTF_8);
  private static final long ID_MASK = (1L << 40) - 1;

  /** The value of the view {@code audit}. */
  record Audit(int itemCount, long checksum) {}

  private final long seed;
  private final boolean isKeyedByWarehouse;
  private final AtomicIntegerArray itemDeliveries;
  private final LongAdder[] warehouseDeliveries =
      Stream.generate(LongAdder::new).limit(WAREHOUSE_COUNT).toArray(LongAdder[]::new);
  private final AtomicInteger itemCount = new AtomicInteger();
  private volatile int removedItemCount;

  StockOracle(long seed, int maxItemCount, boolean isKeyedByWarehouse) {
    this.seed = RandomBits.mixBits(seed);
    this.isKeyedByWarehouse = isKeyedByWarehouse;
    itemDeliveries = new AtomicIntegerArray(maxItemCount);
  }

  boolean isKeyedByWarehouse() {
    return isKeyedByWarehouse;
  }

  /** Returns the index of a new item, or -1 if there are already {@code maxItemCount}. */
  int tryCreateItem(int maxItemCount) {
    int index = itemCount.getAndUpdate(count -> count < maxItemCount ? count + 1 : count);
    return index < maxItemCount ? index : -1;
  }

  /** Creates items until there are {@code minItemCount}, and returns the previous count. */
  int createItems(int minItemCount) {
    return itemCount.getAndAccumulate(minItemCount, Math::max);
  }

  void addDelivery(int itemIndex, int quantity) {
    itemDeliveries.addAndGet(itemIndex, quantity);
    if (isKeyedByWarehouse) {
      warehouseDeliveries[getWarehouseIndex(itemIndex)].add(quantity);
    }
  }

  /** Expects the first {@code count} items to be absent from a job that is keyed by item. */
  void setRemovedItemCount(int count) {
    removedItemCount = count;
  }

  int getKeyCount() {
    return isKeyedByWarehouse ? WAREHOUSE_COUNT : itemCount.get();
  }

  int getKeyIndex(int itemIndex) {
    return isKeyedByWarehouse ? getWarehouseIndex(itemIndex) : itemIndex;
  }

  String getKey(int keyIndex) {
    return (isKeyedByWarehouse ? WAREHOUSE_PREFIX : ITEM_PREFIX) + getIdNumber(keyIndex);
  }

  /** Returns the sum of the key's deliveries, which no answer may exceed. */
  long getDeliveredQuantity(int keyIndex) {
    if (isKeyedByWarehouse) {
      return warehouseDeliveries[keyIndex].sum();
    }
    return keyIndex < itemDeliveries.length() ? itemDeliveries.get(keyIndex) : 0;
  }

  /** Returns the key's stock after all events, or 0 if the key must be absent. */
  long getFinalStock(int keyIndex) {
    return keyIndex < removedItemCount ? 0 : getDeliveredQuantity(keyIndex);
  }

  /** Returns the audit of each warehouse, by index. */
  List<Audit> computeAudits() {
    int[] itemCounts = new int[WAREHOUSE_COUNT];
    long[] checksums = new long[WAREHOUSE_COUNT];
    for (int itemIndex = 0; itemIndex < itemCount.get(); itemIndex++) {
      int warehouseIndex = getWarehouseIndex(itemIndex);
      itemCounts[warehouseIndex]++;
      checksums[warehouseIndex] +=
          (long) (ITEM_PREFIX + getIdNumber(itemIndex)).hashCode() * itemDeliveries.get(itemIndex);
    }
    return IntStream.range(0, WAREHOUSE_COUNT)
        .mapToObj(index -> new Audit(itemCounts[index], checksums[index]))
        .toList();
  }

  byte[] encodeMovement(int itemIndex, long quantity, JsonBuffer buffer) {
    buffer.appendBytes(ITEM_FIELD).appendNumber(getIdNumber(itemIndex));
    buffer.appendBytes(WAREHOUSE_FIELD).appendNumber(getIdNumber(getWarehouseIndex(itemIndex)));
    return buffer
        .appendBytes(QUANTITY_FIELD)
        .appendNumber(quantity)
        .appendCharacter('}')
        .takeBytes();
  }

  /** Warehouse 0 has a tenth of the items, and the last one has a 3,000th. */
  private int getWarehouseIndex(int itemIndex) {
    double uniform = (RandomBits.getBits(seed, itemIndex) >>> 11) * 0x1p-53;
    return (int) (WAREHOUSE_COUNT * uniform * uniform * uniform);
  }

  /** Multiplication by an odd number is a bijection modulo a power of two, so IDs are distinct. */
  private long getIdNumber(int index) {
    return ((index + 1L) * (seed | 1)) & ID_MASK;
  }
}
