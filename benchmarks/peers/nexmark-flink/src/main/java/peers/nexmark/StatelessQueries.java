package peers.nexmark;

/** Queries 1 and 2. */
public final class StatelessQueries {
  public static final class AuctionPrice {
    public long auction, price;
  }

  static void convertPrices(Topics topics) {
    topics.writeResults(
        Topics.selectBids(topics.readEvents())
            .map(
                bid -> {
                  bid.price = bid.price * 908 / 1000;
                  return bid;
                }),
        null);
  }

  static void selectBids(Topics topics) {
    topics.writeResults(
        Topics.selectBids(topics.readEvents())
            .filter(bid -> bid.auction % 123 == 0)
            .map(
                bid -> {
                  var result = new AuctionPrice();
                  result.auction = bid.auction;
                  result.price = bid.price;
                  return result;
                }),
        null);
  }
}
