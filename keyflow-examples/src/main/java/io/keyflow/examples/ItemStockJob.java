package io.keyflow.examples;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.ValueState;
import io.keyflow.api.state.ValueStateDescriptor;
import java.time.Duration;

/**
 * Keeps one counter for each item that is in stock (view {@code stock}). A counter expires {@code
 * job.parameters.ttl-seconds} (default 86,400) after its last movement.
 */
public final class ItemStockJob implements Job {
  static final ValueStateDescriptor<Long> STOCK = new ValueStateDescriptor<>("stock", Codecs.LONG);

  @Override
  public void define(JobBuilder job) {
    job.readJson("movements", StockMovement.class)
        .keyBy(StockMovement::itemId, Long.class, StockMovement::quantity)
        .process("items", ItemStockJob::addToStock)
        .withState(STOCK)
        .withTimeToLive(
            Duration.ofSeconds(job.getParameter("ttl-seconds", 86_400, Integer::parseUnsignedInt)))
        .withView("stock", STOCK);
  }

  /** A stock of 0 is cleared, so that it takes no memory. */
  static void addToStock(Long quantity, KeyedContext<Void> context) {
    ValueState<Long> stock = context.get(STOCK);
    long sum = stock.getOrDefault(0L) + quantity;
    if (sum == 0) {
      stock.clear();
    } else {
      stock.set(sum);
    }
  }
}
