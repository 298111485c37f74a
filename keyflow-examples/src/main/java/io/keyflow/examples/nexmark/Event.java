package io.keyflow.examples.nexmark;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** One input record, with exactly one of its components. Times are epoch milliseconds. */
record Event(@Nullable Person person, @Nullable Auction auction, @Nullable Bid bid) {
  record Person(
      long id,
      String name,
      String emailAddress,
      String creditCard,
      String city,
      String state,
      long dateTime,
      String extra) {}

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

  /** {@code id} is unique, and rises with {@code dateTime}. */
  record Bid(long id, long auction, long bidder, long price, long dateTime, String extra) {}

  long getDateTime() {
    if (bid != null) {
      return bid.dateTime();
    }
    return auction != null ? auction.dateTime() : requireNonNull(person).dateTime();
  }
}
