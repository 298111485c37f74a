package io.keyflow.examples.nexmark;

import io.keyflow.examples.nexmark.Event.Bid;

/** Queries 0 to 2. */
final class StatelessQueries {
  record AuctionPrice(long auction, long price) {}

  private StatelessQueries() {}

  /** Query 0: every bid. */
  static void copyBids(Streams streams) {
    Streams.appendResults(streams.selectBids(), Bid.class);
  }

  /** Query 1: every bid, with its price converted from dollars to euros. */
  static void convertPrices(Streams streams) {
    Streams.appendResults(
        streams
            .selectBids()
            .map(
                bid ->
                    new Bid(
                        bid.id(),
                        bid.auction(),
                        bid.bidder(),
                        bid.price() * 908 / 1000,
                        bid.dateTime(),
                        bid.extra())),
        Bid.class);
  }

  /** Query 2: the prices of the bids for every 123rd auction. */
  static void selectBids(Streams streams) {
    Streams.appendResults(
        streams
            .selectBids()
            .filter(bid -> bid.auction() % 123 == 0)
            .map(bid -> new AuctionPrice(bid.auction(), bid.price())),
        AuctionPrice.class);
  }
}
