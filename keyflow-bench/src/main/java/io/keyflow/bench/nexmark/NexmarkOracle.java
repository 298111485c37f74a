package io.keyflow.bench.nexmark;

import static java.util.Objects.requireNonNull;

import io.keyflow.bench.Json;
import io.keyflow.bench.nexmark.Rows.Auction;
import io.keyflow.bench.nexmark.Rows.AuctionPrice;
import io.keyflow.bench.nexmark.Rows.Bid;
import io.keyflow.bench.nexmark.Rows.BidCount;
import io.keyflow.bench.nexmark.Rows.BidderTotal;
import io.keyflow.bench.nexmark.Rows.CategoryPrice;
import io.keyflow.bench.nexmark.Rows.Event;
import io.keyflow.bench.nexmark.Rows.ExpandedBid;
import io.keyflow.bench.nexmark.Rows.HotAuction;
import io.keyflow.bench.nexmark.Rows.NewSeller;
import io.keyflow.bench.nexmark.Rows.Offer;
import io.keyflow.bench.nexmark.Rows.Person;
import io.keyflow.bench.nexmark.Rows.Statistics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/**
 * Computes each query's final table from the whole input, with plain collections. A window or an
 * auction has a result once the final watermark has reached its last millisecond.
 *
 * <p>Thread ownership: immutable after construction.
 */
public final class NexmarkOracle {
  static final Comparator<Bid> BEST_BID_FIRST =
      Comparator.comparingLong(Bid::price).reversed().thenComparingLong(Bid::id);

  private static final long MAX_DISORDER_MILLIS = 4_000;
  private static final long WINDOW_MILLIS = 10_000;
  private static final long SLIDE_MILLIS = 2_000;
  private static final long DAY_MILLIS = 86_400_000;

  /** The events of one input partition. Thread ownership: one thread. */
  public static final class Partition {
    private static final ObjectReader READER =
        Json.MAPPER
            .readerFor(Event.class)
            .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private final List<Person> persons = new ArrayList<>();
    private final List<Auction> auctions = new ArrayList<>();
    private final List<Bid> bids = new ArrayList<>();
    private long maxTime = Long.MIN_VALUE;

    public void addRecord(byte[] json) {
      Event event = READER.readValue(json);
      if (event.person() != null) {
        persons.add(event.person());
        maxTime = Math.max(maxTime, event.person().dateTime());
      } else if (event.auction() != null) {
        auctions.add(event.auction());
        maxTime = Math.max(maxTime, event.auction().dateTime());
      } else {
        bids.add(requireNonNull(event.bid()));
        maxTime = Math.max(maxTime, event.bid().dateTime());
      }
    }
  }

  private final Map<Long, Person> personsById = new HashMap<>();
  private final Map<Long, Auction> auctionsById = new HashMap<>();
  private final List<Bid> bids = new ArrayList<>();
  private final Map<Long, List<Bid>> bidsByAuction;
  private final long finalWatermark;

  public NexmarkOracle(List<Partition> partitions) {
    for (Partition partition : partitions) {
      partition.persons.forEach(person -> personsById.put(person.id(), person));
      partition.auctions.forEach(auction -> auctionsById.put(auction.id(), auction));
      bids.addAll(partition.bids);
    }
    bidsByAuction = groupBids(bids, Bid::auction);
    finalWatermark =
        partitions.stream().mapToLong(partition -> partition.maxTime).min().orElseThrow()
            - MAX_DISORDER_MILLIS
            - 1;
  }

  /** Returns what {@link ResultTable#getDigest} must be after all output of {@code query}. */
  public Digest computeDigest(String query) {
    return Digest.ofRows(
        switch (query) {
          case "q0" -> bids.stream();
          case "q1" -> bids.stream().map(NexmarkOracle::convertPrice);
          case "q2" ->
              bids.stream()
                  .filter(bid -> bid.auction() % 123 == 0)
                  .map(bid -> new AuctionPrice(bid.auction(), bid.price()));
          case "q3" -> listOffers();
          case "q4" -> listCategoryPrices();
          case "q5" -> listHotAuctions();
          case "q7" -> listHighestBids();
          case "q8" -> listNewSellers();
          case "q11" -> groupBids(bids, Bid::bidder).values().stream().flatMap(this::listSessions);
          case "q12" ->
              groupBids(bids, Bid::bidder).entrySet().stream()
                  .map(bidder -> new BidderTotal(bidder.getKey(), bidder.getValue().size()));
          case "q17" ->
              splitAuctions(bid -> bid.dateTime() / DAY_MILLIS)
                  .map(NexmarkOracle::computeStatistics);
          case "q18" ->
              splitAuctions(Bid::bidder)
                  .map(group -> Collections.max(group, Comparator.comparingLong(Bid::id)));
          case "q19" ->
              bidsByAuction.values().stream()
                  .flatMap(group -> group.stream().sorted(BEST_BID_FIRST).limit(10));
          case "q20" ->
              selectCategory10()
                  .flatMap(
                      auction -> selectBids(auction).map(bid -> new ExpandedBid(bid, auction)));
          default -> throw new IllegalArgumentException("Unknown query '%s'".formatted(query));
        });
  }

  private static Bid convertPrice(Bid bid) {
    return new Bid(
        bid.id(),
        bid.auction(),
        bid.bidder(),
        908 * bid.price() / 1000,
        bid.dateTime(),
        bid.extra());
  }

  private Stream<Offer> listOffers() {
    return selectCategory10()
        .flatMap(
            auction ->
                Stream.ofNullable(personsById.get(auction.seller()))
                    .filter(seller -> List.of("CA", "ID", "OR").contains(seller.state()))
                    .map(
                        seller ->
                            new Offer(seller.name(), seller.city(), seller.state(), auction.id())));
  }

  private Stream<CategoryPrice> listCategoryPrices() {
    Map<Long, LongSummaryStatistics> pricesByCategory = new HashMap<>();
    for (Auction auction : auctionsById.values()) {
      if (auction.expires() <= finalWatermark) {
        selectBids(auction)
            .filter(
                bid -> auction.dateTime() <= bid.dateTime() && bid.dateTime() <= auction.expires())
            .mapToLong(Bid::price)
            .max()
            .ifPresent(
                price ->
                    pricesByCategory
                        .computeIfAbsent(auction.category(), _ -> new LongSummaryStatistics())
                        .accept(price));
      }
    }
    return pricesByCategory.entrySet().stream()
        .map(
            category ->
                new CategoryPrice(
                    category.getKey(),
                    category.getValue().getCount(),
                    category.getValue().getSum() / category.getValue().getCount()));
  }

  private Stream<HotAuction> listHotAuctions() {
    Comparator<HotAuction> order =
        Comparator.comparingLong(HotAuction::bidCount)
            .reversed()
            .thenComparingLong(HotAuction::auction);
    Map<Long, HotAuction> hottestByEnd = new HashMap<>();
    bidsByAuction.forEach(
        (auction, group) -> {
          Map<Long, Long> countsByEnd = new HashMap<>();
          for (Bid bid : group) {
            long firstEnd = (bid.dateTime() / SLIDE_MILLIS + 1) * SLIDE_MILLIS;
            for (long end = firstEnd; end < firstEnd + WINDOW_MILLIS; end += SLIDE_MILLIS) {
              countsByEnd.merge(end, 1L, Long::sum);
            }
          }
          countsByEnd.forEach(
              (end, count) ->
                  hottestByEnd.merge(
                      end, new HotAuction(end, auction, count), BinaryOperator.minBy(order)));
        });
    return hottestByEnd.values().stream().filter(row -> isClosed(row.windowEnd()));
  }

  private Stream<Bid> listHighestBids() {
    return groupBids(bids, bid -> getWindowStart(bid.dateTime())).entrySet().stream()
        .filter(window -> isClosed(window.getKey() + WINDOW_MILLIS))
        .map(window -> Collections.min(window.getValue(), BEST_BID_FIRST));
  }

  private Stream<NewSeller> listNewSellers() {
    return auctionsById.values().stream()
        .flatMap(
            auction ->
                Stream.ofNullable(personsById.get(auction.seller()))
                    .filter(
                        seller ->
                            getWindowStart(seller.dateTime())
                                == getWindowStart(auction.dateTime())))
        .map(seller -> new NewSeller(seller.id(), seller.name(), getWindowStart(seller.dateTime())))
        .filter(row -> isClosed(row.windowStart() + WINDOW_MILLIS))
        .distinct();
  }

  /** Two bids that are exactly the gap apart are in different sessions. */
  private Stream<BidCount> listSessions(List<Bid> group) {
    long[] times = group.stream().mapToLong(Bid::dateTime).sorted().toArray();
    List<BidCount> sessions = new ArrayList<>();
    int startIndex = 0;
    for (int index = 0; index < times.length; index++) {
      long end = times[index] + WINDOW_MILLIS;
      if (index == times.length - 1 || times[index + 1] >= end) {
        sessions.add(
            new BidCount(
                group.getFirst().bidder(), index - startIndex + 1L, times[startIndex], end));
        startIndex = index + 1;
      }
    }
    return sessions.stream().filter(session -> isClosed(session.windowEnd()));
  }

  private static Statistics computeStatistics(List<Bid> group) {
    LongSummaryStatistics prices = group.stream().mapToLong(Bid::price).summaryStatistics();
    long lowCount = group.stream().filter(bid -> bid.price() < 10_000).count();
    long highCount = group.stream().filter(bid -> bid.price() >= 1_000_000).count();
    return new Statistics(
        group.getFirst().auction(),
        group.getFirst().dateTime() / DAY_MILLIS,
        prices.getCount(),
        lowCount,
        prices.getCount() - lowCount - highCount,
        highCount,
        prices.getMin(),
        prices.getMax(),
        prices.getSum() / prices.getCount(),
        prices.getSum());
  }

  private Stream<Auction> selectCategory10() {
    return auctionsById.values().stream().filter(auction -> auction.category() == 10);
  }

  private Stream<Bid> selectBids(Auction auction) {
    return bidsByAuction.getOrDefault(auction.id(), List.of()).stream();
  }

  /** Returns the bids of each auction and each value of {@code classifier}. */
  private Stream<List<Bid>> splitAuctions(Function<Bid, Long> classifier) {
    return bidsByAuction.values().stream()
        .flatMap(group -> groupBids(group, classifier).values().stream());
  }

  private static Map<Long, List<Bid>> groupBids(List<Bid> group, Function<Bid, Long> classifier) {
    return group.stream().collect(Collectors.groupingBy(classifier));
  }

  private static long getWindowStart(long time) {
    return time - time % WINDOW_MILLIS;
  }

  private boolean isClosed(long windowEnd) {
    return windowEnd - 1 <= finalWatermark;
  }
}
