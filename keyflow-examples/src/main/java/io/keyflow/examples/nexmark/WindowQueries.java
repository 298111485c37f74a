package io.keyflow.examples.nexmark;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.api.window.WindowResult;
import io.keyflow.api.window.Windows;
import io.keyflow.examples.nexmark.Event.Bid;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Queries 5, 7, 8, 11 and 12. */
final class WindowQueries {
  record HotAuction(long windowEnd, long auction, long bidCount) {}

  /** A person, one of that person's auctions, or both. */
  record Activity(@Nullable String name, boolean hasAuction) {
    Activity mergeWith(Activity other) {
      return new Activity(name != null ? name : other.name, hasAuction || other.hasAuction);
    }
  }

  record NewSeller(long person, String name, long windowStart) {}

  record BidCount(long bidder, long bidCount, long windowStart, long windowEnd) {}

  private static final Duration WINDOW_SIZE = Duration.ofSeconds(10);
  private static final Duration SLIDE = Duration.ofSeconds(2);
  private static final int SHARD_COUNT = 64;
  private static final HotAuction NO_AUCTION = new HotAuction(0, 0, 0);
  private static final Bid NO_BID = new Bid(0, 0, 0, Long.MIN_VALUE, 0, "");

  private WindowQueries() {}

  /** Query 5: the auction with the most bids of each sliding window. The lowest ID wins a tie. */
  static void findHotAuctions(Streams streams) {
    var hottest =
        streams
            .selectBids()
            .keyBy(bid -> Long.toString(bid.auction()), Boolean.class, _ -> true)
            .aggregateWindows(
                "counts",
                Windows.ofSliding(WINDOW_SIZE, SLIDE),
                Codecs.LONG,
                () -> 0L,
                (count, _) -> count + 1,
                Long::sum)
            .map(
                count ->
                    new HotAuction(count.windowEnd(), Long.parseLong(count.key()), count.value()))
            .keyBy(HotAuction.class, auction -> Long.toString(auction.windowEnd()))
            .aggregateWindows(
                "hottest",
                Windows.ofTumbling(SLIDE),
                Codecs.of(HotAuction.class),
                () -> NO_AUCTION,
                WindowQueries::selectHotter,
                WindowQueries::selectHotter)
            .map(WindowResult::value);
    Streams.appendResults(hottest, HotAuction.class);
  }

  /** Query 7: the highest bid of each tumbling window. The earliest wins a tie. */
  static void findHighestBids(Streams streams) {
    Windows windows = Windows.ofTumbling(WINDOW_SIZE);
    var highest =
        streams
            .selectBids()
            .keyBy(Bid.class, bid -> Long.toString(bid.id() % SHARD_COUNT))
            .aggregateWindows(
                "shards",
                windows,
                Codecs.of(Bid.class),
                () -> NO_BID,
                WindowQueries::selectHigher,
                WindowQueries::selectHigher)
            .map(WindowResult::value)
            .keyBy(Bid.class, _ -> "all")
            .aggregateWindows(
                "highest",
                windows,
                Codecs.of(Bid.class),
                () -> NO_BID,
                WindowQueries::selectHigher,
                WindowQueries::selectHigher)
            .map(WindowResult::value);
    Streams.appendResults(highest, Bid.class);
  }

  /** Query 8: the persons who registered and opened an auction in the same tumbling window. */
  static void findNewSellers(Streams streams) {
    var sellers =
        streams
            .events()
            .filter(event -> event.bid() == null)
            .keyBy(
                event ->
                    Long.toString(
                        event.person() != null
                            ? event.person().id()
                            : requireNonNull(event.auction()).seller()),
                Activity.class,
                event ->
                    event.person() != null
                        ? new Activity(event.person().name(), false)
                        : new Activity(null, true))
            .aggregateWindows(
                "persons",
                Windows.ofTumbling(WINDOW_SIZE),
                Codecs.of(Activity.class),
                () -> new Activity(null, false),
                Activity::mergeWith,
                Activity::mergeWith)
            .filter(window -> window.value().name() != null && window.value().hasAuction())
            .map(
                window ->
                    new NewSeller(
                        Long.parseLong(window.key()),
                        requireNonNull(window.value().name()),
                        window.windowStart()));
    Streams.appendResults(sellers, NewSeller.class);
  }

  /** Query 11: the number of bids in each session of a bidder. */
  static void countSessionBids(Streams streams) {
    countBidsByBidder(streams, Windows.ofSession(WINDOW_SIZE));
  }

  /** Query 12: each bidder's number of bids in tumbling windows of processing time. */
  static void countRecentBids(Streams streams) {
    countBidsByBidder(
        streams, Windows.ofTumbling(WINDOW_SIZE).withTimeDomain(TimeDomain.PROCESSING_TIME));
  }

  private static void countBidsByBidder(Streams streams, Windows windows) {
    streams
        .selectBids()
        .keyBy(bid -> Long.toString(bid.bidder()), Boolean.class, _ -> true)
        .aggregateWindows(
            "counts", windows, Codecs.LONG, () -> 0L, (count, _) -> count + 1, Long::sum)
        .map(
            count ->
                new BidCount(
                    Long.parseLong(count.key()),
                    count.value(),
                    count.windowStart(),
                    count.windowEnd()))
        .writeJson(Streams.SINK_NAME, BidCount.class, count -> Long.toString(count.bidder()));
  }

  private static HotAuction selectHotter(HotAuction first, HotAuction second) {
    if (first.bidCount() != second.bidCount()) {
      return first.bidCount() > second.bidCount() ? first : second;
    }
    return first.auction() < second.auction() ? first : second;
  }

  private static Bid selectHigher(Bid first, Bid second) {
    if (first.price() != second.price()) {
      return first.price() > second.price() ? first : second;
    }
    return first.id() < second.id() ? first : second;
  }
}
