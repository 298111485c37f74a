package io.keyflow.bench.nexmark;

import io.keyflow.bench.nexmark.Rows.Auction;
import io.keyflow.bench.nexmark.Rows.Bid;
import io.keyflow.bench.nexmark.Rows.BidCount;
import io.keyflow.bench.nexmark.Rows.Person;
import org.jspecify.annotations.Nullable;

/** The JSON forms of the queries' input and output. */
final class Rows {
  record Event(@Nullable Person person, @Nullable Auction auction, @Nullable Bid bid) {}

  record Person(long id, String name, String city, String state, long dateTime) {}

  record Auction(
      long id,
      String itemName,
      String description,
      long initialBid,
      long reserve,
      long dateTime,
      long expires,
      long seller,
      long category,
      String extra) {}

  record Bid(long id, long auction, long bidder, long price, long dateTime, String extra) {}

  record AuctionPrice(long auction, long price) {}

  record Offer(String name, String city, String state, long auction) {}

  record CategoryPrice(long category, long auctionCount, long averagePrice) {}

  record HotAuction(long windowEnd, long auction, long bidCount) {}

  record NewSeller(long person, String name, long windowStart) {}

  record BidCount(long bidder, long bidCount, long windowStart, long windowEnd) {}

  /** The sum of a bidder's {@link BidCount} rows. */
  record BidderTotal(long bidder, long bidCount) {}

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
      long priceSum) {}

  record TopChange(boolean added, Bid bid) {}

  record ExpandedBid(Bid bid, Auction auction) {}

  private Rows() {}
}
