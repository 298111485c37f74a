package peers.nexmark;

import java.time.Duration;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/** Query 17. */
public final class AuctionStatisticsQuery
    extends KeyedProcessFunction<
        Tuple2<Long, Long>, AuctionStatisticsQuery.Price, AuctionStatisticsQuery.Statistics> {
  public static final class Price {
    public long auction, day, price;
  }

  public static final class Statistics {
    public long auction,
        day,
        bidCount,
        lowCount,
        mediumCount,
        highCount,
        minPrice,
        maxPrice,
        averagePrice,
        priceSum;
  }

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private transient ValueState<Statistics> state;

  static void defineQuery(Topics topics) {
    topics.writeResults(
        Topics.selectBids(topics.readEvents())
            .map(
                bid -> {
                  var price = new Price();
                  price.auction = bid.auction;
                  price.day = bid.dateTime / DAY_MILLIS;
                  price.price = bid.price;
                  return price;
                })
            .keyBy(
                price -> Tuple2.of(price.auction, price.day),
                Types.<Tuple2<Long, Long>>TUPLE(Types.LONG, Types.LONG))
            .process(new AuctionStatisticsQuery()),
        statistics -> statistics.auction);
  }

  @Override
  public void open(OpenContext context) {
    state =
        getRuntimeContext().getState(new ValueStateDescriptor<>("statistics", Statistics.class));
  }

  @Override
  public void processElement(Price bid, Context context, Collector<Statistics> output)
      throws Exception {
    Statistics statistics = state.value();
    if (statistics == null) {
      statistics = new Statistics();
      statistics.auction = bid.auction;
      statistics.day = bid.day;
      statistics.minPrice = Long.MAX_VALUE;
      state.update(statistics); // Heap state keeps this object, which later bids modify in place.
    }
    statistics.bidCount++;
    if (bid.price < 10_000) {
      statistics.lowCount++;
    } else if (bid.price < 1_000_000) {
      statistics.mediumCount++;
    } else {
      statistics.highCount++;
    }
    statistics.minPrice = Math.min(statistics.minPrice, bid.price);
    statistics.maxPrice = Math.max(statistics.maxPrice, bid.price);
    statistics.priceSum += bid.price;
    statistics.averagePrice = statistics.priceSum / statistics.bidCount;
    output.collect(statistics);
  }
}
