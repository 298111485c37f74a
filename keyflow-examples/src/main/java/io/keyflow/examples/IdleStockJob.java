package io.keyflow.examples;

import static io.keyflow.examples.ItemStockJob.STOCK;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.TimeDomain;
import java.time.Duration;

/**
 * Keeps each item's stock (view {@code stock}) until the item has had no movement for an hour. Each
 * movement replaces the item's timer.
 */
public final class IdleStockJob implements Job {
  private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);
  private static final ValueStateDescriptor<Long> DEADLINE =
      new ValueStateDescriptor<>("deadline", Codecs.LONG);

  @Override
  public void define(JobBuilder job) {
    job.readJson("movements", StockMovement.class)
        .keyBy(StockMovement::itemId, Long.class, StockMovement::quantity)
        .process("items", new IdleTimeout())
        .withState(STOCK, DEADLINE)
        .withView("stock", STOCK);
  }

  private static final class IdleTimeout implements KeyedFunction<Long, Void> {
    @Override
    public void processEvent(Long quantity, KeyedContext<Void> item) {
      ItemStockJob.addToStock(quantity, item);
      Long previousDeadline = item.get(DEADLINE).get();
      if (previousDeadline != null) {
        item.deleteTimer(TimeDomain.PROCESSING_TIME, previousDeadline);
      }
      long deadline = item.getProcessingTime() + IDLE_TIMEOUT.toMillis();
      item.get(DEADLINE).set(deadline);
      item.registerTimer(TimeDomain.PROCESSING_TIME, deadline);
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Void> item) {
      item.get(STOCK).clear();
      item.get(DEADLINE).clear();
    }
  }
}
