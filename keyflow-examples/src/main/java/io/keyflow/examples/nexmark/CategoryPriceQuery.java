package io.keyflow.examples.nexmark;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.TwoInputKeyedFunction;
import io.keyflow.api.state.ListState;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.TimeDomain;
import java.util.List;

/** Query 4: each category's average winning price, updated whenever an auction expires. */
final class CategoryPriceQuery
    implements TwoInputKeyedFunction<
        CategoryPriceQuery.OpenAuction, CategoryPriceQuery.TimedPrice, CategoryPriceQuery.Sale> {
  /** {@code bestPrice} is 0 until there is a valid bid. */
  record OpenAuction(long category, long dateTime, long expires, long bestPrice) {
    boolean isRaisedBy(TimedPrice bid) {
      return bid.price() > bestPrice && bid.dateTime() >= dateTime && bid.dateTime() <= expires;
    }

    OpenAuction withPrice(long price) {
      return new OpenAuction(category, dateTime, expires, price);
    }
  }

  record TimedPrice(long price, long dateTime) {}

  record Sale(long category, long price) {}

  record Totals(long count, long sum) {}

  record CategoryPrice(long category, long auctionCount, long averagePrice) {}

  private static final ValueStateDescriptor<OpenAuction> AUCTION =
      new ValueStateDescriptor<>("auction", Codecs.of(OpenAuction.class));
  private static final ListStateDescriptor<TimedPrice> WAITING_BIDS =
      new ListStateDescriptor<>("waiting-bids", Codecs.of(TimedPrice.class), Integer.MAX_VALUE);
  private static final ValueStateDescriptor<Totals> TOTALS =
      new ValueStateDescriptor<>("totals", Codecs.of(Totals.class));

  static void defineQuery(Streams streams) {
    var bids =
        streams
            .selectBids()
            .keyBy(
                bid -> Long.toString(bid.auction()),
                TimedPrice.class,
                bid -> new TimedPrice(bid.price(), bid.dateTime()));
    streams
        .selectAuctions()
        .keyBy(
            auction -> Long.toString(auction.id()),
            OpenAuction.class,
            auction ->
                new OpenAuction(auction.category(), auction.dateTime(), auction.expires(), 0))
        .processWith("auctions", bids, new CategoryPriceQuery())
        .withState(AUCTION, WAITING_BIDS)
        .keyBy(Sale.class, sale -> Long.toString(sale.category()))
        .process("categories", CategoryPriceQuery::addSale)
        .withState(TOTALS)
        .writeJson(
            Streams.SINK_NAME, CategoryPrice.class, price -> Long.toString(price.category()));
  }

  @Override
  public void processFirst(OpenAuction auction, KeyedContext<Sale> context) {
    ListState<TimedPrice> waiting = context.get(WAITING_BIDS);
    for (TimedPrice bid : waiting.toList()) {
      if (auction.isRaisedBy(bid)) {
        auction = auction.withPrice(bid.price());
      }
    }
    waiting.clear();
    context.get(AUCTION).set(auction);
    context.registerTimer(TimeDomain.EVENT_TIME, auction.expires());
  }

  @Override
  public void processSecond(TimedPrice bid, KeyedContext<Sale> context) {
    OpenAuction auction = context.get(AUCTION).get();
    if (auction == null) {
      context.get(WAITING_BIDS).add(bid);
      // The bids of one second share a timer, which removes them unless their auction arrives.
      context.registerTimer(TimeDomain.EVENT_TIME, bid.dateTime() / 1000 * 1000 + 999);
    } else if (auction.isRaisedBy(bid)) {
      context.get(AUCTION).set(auction.withPrice(bid.price()));
    }
  }

  @Override
  public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Sale> context) {
    OpenAuction auction = context.get(AUCTION).get();
    if (auction == null) {
      ListState<TimedPrice> waiting = context.get(WAITING_BIDS);
      List<TimedPrice> bids = waiting.toList();
      waiting.clear();
      for (TimedPrice bid : bids) {
        if (bid.dateTime() > timestamp) {
          waiting.add(bid);
        }
      }
    } else if (timestamp == auction.expires()) {
      context.get(AUCTION).clear();
      if (auction.bestPrice() > 0) {
        context.emit(new Sale(auction.category(), auction.bestPrice()));
      }
    }
  }

  private static void addSale(Sale sale, KeyedContext<CategoryPrice> context) {
    Totals previous = context.get(TOTALS).getOrDefault(new Totals(0, 0));
    var totals = new Totals(previous.count() + 1, previous.sum() + sale.price());
    context.get(TOTALS).set(totals);
    context.emit(new CategoryPrice(sale.category(), totals.count(), totals.sum() / totals.count()));
  }
}
