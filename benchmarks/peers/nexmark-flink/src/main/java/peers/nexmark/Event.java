package peers.nexmark;

import peers.nexmark.Event.Auction;
import peers.nexmark.Event.Bid;
import peers.nexmark.Event.Person;

/** One input record, with exactly one of its fields. */
public final class Event {
  public static final class Person {
    public long id, dateTime;
    public String name, emailAddress, creditCard, city, state, extra;
  }

  public static final class Auction {
    public long id, initialBid, reserve, dateTime, expires, seller, category;
    public String itemName, description, extra;
  }

  public static final class Bid {
    public long id, auction, bidder, price, dateTime;
    public String extra;

    boolean isBetterThan(Bid other) {
      return price > other.price || (price == other.price && id < other.id);
    }
  }

  public Person person;
  public Auction auction;
  public Bid bid;

  long findDateTime() {
    return bid != null ? bid.dateTime : auction != null ? auction.dateTime : person.dateTime;
  }
}
