package peers.nexmark;

import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.util.Collector;

/** Query 4. A sale is a tuple of the category and the price. */
public final class CategoryPriceQuery
    extends KeyedCoProcessFunction<
        Long, CategoryPriceQuery.OpenAuction, CategoryPriceQuery.TimedPrice, Tuple2<Long, Long>> {
  public static final class OpenAuction {
    public long id, category, dateTime, expires, bestPrice;

    void addBid(TimedPrice bid) {
      if (bid.price > bestPrice && bid.dateTime >= dateTime && bid.dateTime <= expires) {
        bestPrice = bid.price;
      }
    }
  }

  public static final class TimedPrice {
    public long auction, price, dateTime;
  }

  public static final class CategoryPrice {
    public long category, auctionCount, averagePrice;
  }

  private transient ValueState<OpenAuction> auctionState;
  private transient ListState<TimedPrice> waitingBids;

  static void defineQuery(Topics topics) {
    DataStream<Event> events = topics.readTimedEvents();
    var auctions =
        events
            .flatMap(
                (Event event, Collector<OpenAuction> output) -> {
                  if (event.auction != null) {
                    var auction = new OpenAuction();
                    auction.id = event.auction.id;
                    auction.category = event.auction.category;
                    auction.dateTime = event.auction.dateTime;
                    auction.expires = event.auction.expires;
                    output.collect(auction);
                  }
                })
            .returns(OpenAuction.class);
    var bids =
        Topics.selectBids(events)
            .map(
                bid -> {
                  var price = new TimedPrice();
                  price.auction = bid.auction;
                  price.price = bid.price;
                  price.dateTime = bid.dateTime;
                  return price;
                });
    topics.writeResults(
        auctions
            .connect(bids)
            .keyBy(auction -> auction.id, bid -> bid.auction, Types.LONG)
            .process(new CategoryPriceQuery())
            .keyBy(sale -> sale.f0, Types.LONG)
            .process(new AverageFunction()),
        price -> price.category);
  }

  @Override
  public void open(OpenContext context) {
    auctionState =
        getRuntimeContext().getState(new ValueStateDescriptor<>("auction", OpenAuction.class));
    waitingBids =
        getRuntimeContext().getListState(new ListStateDescriptor<>("waiting", TimedPrice.class));
  }

  @Override
  public void processElement1(
      OpenAuction auction, Context context, Collector<Tuple2<Long, Long>> output) throws Exception {
    waitingBids.get().forEach(auction::addBid);
    waitingBids.clear();
    auctionState.update(auction);
    context.timerService().registerEventTimeTimer(auction.expires);
  }

  @Override
  public void processElement2(TimedPrice bid, Context context, Collector<Tuple2<Long, Long>> output)
      throws Exception {
    OpenAuction auction = auctionState.value();
    if (auction == null) {
      waitingBids.add(bid);
      context.timerService().registerEventTimeTimer(bid.dateTime / 1000 * 1000 + 999);
    } else {
      auction.addBid(bid); // Heap state returns the stored object, so it needs no update.
    }
  }

  @Override
  public void onTimer(long timestamp, OnTimerContext context, Collector<Tuple2<Long, Long>> output)
      throws Exception {
    OpenAuction auction = auctionState.value();
    if (auction == null) {
      List<TimedPrice> laterBids = new ArrayList<>();
      for (TimedPrice bid : waitingBids.get()) {
        if (bid.dateTime > timestamp) {
          laterBids.add(bid);
        }
      }
      waitingBids.update(laterBids);
    } else if (timestamp == auction.expires) {
      auctionState.clear();
      if (auction.bestPrice > 0) {
        output.collect(Tuple2.of(auction.category, auction.bestPrice));
      }
    }
  }

  private static final class AverageFunction
      extends KeyedProcessFunction<Long, Tuple2<Long, Long>, CategoryPrice> {
    private transient ValueState<long[]> countAndSum;

    @Override
    public void open(OpenContext context) {
      countAndSum =
          getRuntimeContext().getState(new ValueStateDescriptor<>("totals", long[].class));
    }

    @Override
    public void processElement(
        Tuple2<Long, Long> sale, Context context, Collector<CategoryPrice> output)
        throws Exception {
      long[] totals = countAndSum.value();
      if (totals == null) {
        totals = new long[2];
        countAndSum.update(totals);
      }
      var price = new CategoryPrice();
      price.category = sale.f0;
      price.auctionCount = ++totals[0];
      totals[1] += sale.f1;
      price.averagePrice = totals[1] / totals[0];
      output.collect(price);
    }
  }
}
