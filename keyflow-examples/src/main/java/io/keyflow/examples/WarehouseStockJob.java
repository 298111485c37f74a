package io.keyflow.examples;

import static io.keyflow.examples.ItemStockJob.STOCK;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.MapState;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.StateReader;

/**
 * Keeps a map from item to quantity for each warehouse. The view {@code stock} is the total
 * quantity, and {@code audit} summarizes the whole map.
 */
public final class WarehouseStockJob implements Job {
  /** {@code checksum} is the sum of each item ID's hash code times the item's quantity. */
  public record Audit(int itemCount, long checksum) {}

  private record ItemChange(String itemId, long quantity) {}

  private static final MapStateDescriptor<String, Long> ITEMS =
      new MapStateDescriptor<>("items", Codecs.STRING, Codecs.LONG);

  @Override
  public void define(JobBuilder job) {
    job.readJson("movements", StockMovement.class)
        .keyBy(
            StockMovement::warehouseId,
            ItemChange.class,
            movement -> new ItemChange(movement.itemId(), movement.quantity()))
        .process("warehouses", WarehouseStockJob::applyChange)
        .withState(STOCK, ITEMS)
        .withView("stock", STOCK)
        .withView("audit", Codecs.of(Audit.class), WarehouseStockJob::auditItems);
  }

  private static void applyChange(ItemChange change, KeyedContext<Void> warehouse) {
    ItemStockJob.addToStock(change.quantity(), warehouse);
    MapState<String, Long> items = warehouse.get(ITEMS);
    long quantity = items.getOrDefault(change.itemId(), 0L) + change.quantity();
    if (quantity == 0) {
      items.remove(change.itemId());
    } else {
      items.put(change.itemId(), quantity);
    }
  }

  private static Audit auditItems(StateReader warehouse) {
    long[] checksum = {0};
    warehouse.get(ITEMS).forEach((itemId, quantity) -> checksum[0] += itemId.hashCode() * quantity);
    return new Audit(warehouse.get(ITEMS).size(), checksum[0]);
  }
}
