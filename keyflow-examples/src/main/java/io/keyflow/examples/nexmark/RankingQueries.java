package io.keyflow.examples.nexmark;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.SortedMapState;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.examples.nexmark.Event.Bid;

/** Queries 18 and 19. */
final class RankingQueries {
  /** Ascending order is from the worst bid to the best. Of equal prices, the earliest is best. */
  record Rank(long price, long negatedId) {}

  /** A bid that enters or leaves the top bids of its auction. */
  record TopChange(boolean added, Bid bid) {}

  private static final int TOP_COUNT = 10;
  private static final ValueStateDescriptor<Bid> LAST_BID =
      new ValueStateDescriptor<>("last-bid", Codecs.of(Bid.class));
  private static final SortedMapStateDescriptor<Rank, Bid> TOP_BIDS =
      new SortedMapStateDescriptor<>("top-bids", Codecs.of(Rank.class), Codecs.of(Bid.class));

  private RankingQueries() {}

  /** Query 18: each bidder's last bid for each auction, whenever it changes. */
  static void findLastBids(Streams streams) {
    streams
        .selectBids()
        .keyBy(Bid.class, bid -> bid.bidder() + "/" + bid.auction())
        .process("last-bids", RankingQueries::updateLastBid)
        .withState(LAST_BID)
        .withView("last-bid", LAST_BID)
        .writeJson(Streams.SINK_NAME, Bid.class, bid -> Long.toString(bid.auction()));
  }

  /** Query 19: the changes of each auction's ten highest bids. */
  static void findTopBids(Streams streams) {
    streams
        .selectBids()
        .keyBy(Bid.class, bid -> Long.toString(bid.auction()))
        .process("top-bids", RankingQueries::updateTopBids)
        .withState(TOP_BIDS)
        .withPagedView("top-bids", TOP_BIDS, TOP_COUNT)
        .writeJson(
            Streams.SINK_NAME, TopChange.class, change -> Long.toString(change.bid().auction()));
  }

  private static void updateLastBid(Bid bid, KeyedContext<Bid> context) {
    Bid last = context.get(LAST_BID).get();
    if (last == null || bid.id() > last.id()) {
      context.get(LAST_BID).set(bid);
      context.emit(bid);
    }
  }

  private static void updateTopBids(Bid bid, KeyedContext<TopChange> context) {
    SortedMapState<Rank, Bid> top = context.get(TOP_BIDS);
    if (top.size() == TOP_COUNT) {
      var entry = requireNonNull(top.getFirstEntry());
      Bid worst = entry.getValue();
      if (bid.price() < worst.price() || (bid.price() == worst.price() && bid.id() > worst.id())) {
        return;
      }
      top.remove(entry.getKey());
      context.emit(new TopChange(false, worst));
    }
    top.put(new Rank(bid.price(), -bid.id()), bid);
    context.emit(new TopChange(true, bid));
  }
}
