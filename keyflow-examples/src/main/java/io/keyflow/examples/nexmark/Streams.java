package io.keyflow.examples.nexmark;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.EventStream;
import io.keyflow.api.SourceStream;
import io.keyflow.api.time.EventTime;
import io.keyflow.examples.nexmark.Event.Auction;
import io.keyflow.examples.nexmark.Event.Bid;
import io.keyflow.examples.nexmark.Event.Person;
import java.time.Duration;

/** The input of a query, by the type of event. */
record Streams(SourceStream<Event> events) {
  static final String SINK_NAME = "results";

  private static final Duration MAX_DISORDER = Duration.ofSeconds(4);

  Streams withEventTime() {
    return new Streams(events.withEventTime(EventTime.of(Event::getDateTime, MAX_DISORDER)));
  }

  EventStream<Person> selectPersons() {
    return events
        .filter(event -> event.person() != null)
        .map(event -> requireNonNull(event.person()));
  }

  EventStream<Auction> selectAuctions() {
    return events
        .filter(event -> event.auction() != null)
        .map(event -> requireNonNull(event.auction()));
  }

  EventStream<Bid> selectBids() {
    return events.filter(event -> event.bid() != null).map(event -> requireNonNull(event.bid()));
  }

  /** Writes results that never replace each other, so their records need no key. */
  @SuppressWarnings("NullAway") // A sink's key selector may return null.
  static <T> void appendResults(EventStream<T> results, Class<T> type) {
    results.writeJson(SINK_NAME, type, _ -> null);
  }
}
