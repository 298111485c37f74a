package io.keyflow.examples.nexmark;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.ValueStateDescriptor;
import java.time.Duration;

/** Query 17: the statistics of each auction and day, updated by every bid. */
final class AuctionStatisticsQuery {
  record Price(long auction, long day, long price) {}

  /** Prices below 10,000 are low, and those from 1,000,000 are high. */
  record Statistics(
      long auction,
      long day,
      long bidCount,
      long lowCount,
      long mediumCount,
      long highCount,
      long minPrice,
      long maxPrice,
      long averagePrice,
      long priceSum) {
    Statistics addPrice(long price) {
      return new Statistics(
          auction,
          day,
          bidCount + 1,
          lowCount + (price < 10_000 ? 1 : 0),
          mediumCount + (price >= 10_000 && price < 1_000_000 ? 1 : 0),
          highCount + (price >= 1_000_000 ? 1 : 0),
          Math.min(minPrice, price),
          Math.max(maxPrice, price),
          (priceSum + price) / (bidCount + 1),
          priceSum + price);
    }
  }

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final ValueStateDescriptor<Statistics> STATISTICS =
      new ValueStateDescriptor<>("statistics", Codecs.of(Statistics.class));

  private AuctionStatisticsQuery() {}

  static void defineQuery(Streams streams) {
    streams
        .selectBids()
        .map(bid -> new Price(bid.auction(), bid.dateTime() / DAY_MILLIS, bid.price()))
        .keyBy(Price.class, price -> price.auction() + "/" + price.day())
        .process("auctions", AuctionStatisticsQuery::addPrice)
        .withState(STATISTICS)
        .withView("statistics", STATISTICS)
        .writeJson(
            Streams.SINK_NAME, Statistics.class, statistics -> Long.toString(statistics.auction()));
  }

  private static void addPrice(Price price, KeyedContext<Statistics> context) {
    Statistics previous = context.get(STATISTICS).get();
    if (previous == null) {
      previous =
          new Statistics(
              price.auction(), price.day(), 0, 0, 0, 0, Long.MAX_VALUE, Long.MIN_VALUE, 0, 0);
    }
    Statistics statistics = previous.addPrice(price.price());
    context.get(STATISTICS).set(statistics);
    context.emit(statistics);
  }
}
