package io.keyflow.bench.nexmark;

import static java.util.Objects.requireNonNull;

import io.keyflow.bench.Json;
import io.keyflow.bench.nexmark.Rows.AuctionPrice;
import io.keyflow.bench.nexmark.Rows.Bid;
import io.keyflow.bench.nexmark.Rows.BidCount;
import io.keyflow.bench.nexmark.Rows.BidderTotal;
import io.keyflow.bench.nexmark.Rows.CategoryPrice;
import io.keyflow.bench.nexmark.Rows.ExpandedBid;
import io.keyflow.bench.nexmark.Rows.HotAuction;
import io.keyflow.bench.nexmark.Rows.NewSeller;
import io.keyflow.bench.nexmark.Rows.Offer;
import io.keyflow.bench.nexmark.Rows.Statistics;
import io.keyflow.bench.nexmark.Rows.TopChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/**
 * The table that a query's output records add up to. Updates depend on the order in which the input
 * partitions are read, so each is checked only against its predecessor, and the final table against
 * the oracle.
 *
 * <p>Thread ownership: one thread, which must get all records of a Kafka key in order.
 */
public final class ResultTable {
  private static final long WINDOW_MILLIS = 10_000;

  private record Pair(long first, long second) {}

  private final Consumer<byte[]> recordHandler;
  private Digest digest = Digest.EMPTY;

  public ResultTable(String query) {
    recordHandler =
        switch (query) {
          case "q0", "q1", "q7" -> parseRows(Bid.class, this::addRow);
          case "q2" -> parseRows(AuctionPrice.class, this::addRow);
          case "q3" -> parseRows(Offer.class, this::addRow);
          case "q4" ->
              parseRows(
                  CategoryPrice.class,
                  replaceRows(
                      CategoryPrice::category,
                      (previous, row) ->
                          row.auctionCount()
                              == (previous == null ? 1 : previous.auctionCount() + 1)));
          case "q5" -> parseRows(HotAuction.class, this::addRow);
          case "q8" -> parseRows(NewSeller.class, this::addRow);
          case "q11" -> parseRows(BidCount.class, this::addRow);
          case "q12" -> parseRows(BidCount.class, sumWindows());
          case "q17" ->
              parseRows(
                  Statistics.class,
                  replaceRows(
                      row -> new Pair(row.auction(), row.day()),
                      (previous, row) ->
                          row.bidCount() == (previous == null ? 1 : previous.bidCount() + 1)));
          case "q18" ->
              parseRows(
                  Bid.class,
                  replaceRows(
                      row -> new Pair(row.bidder(), row.auction()),
                      (previous, row) -> previous == null || row.id() > previous.id()));
          case "q19" -> parseRows(TopChange.class, applyTopChanges());
          case "q20" -> parseRows(ExpandedBid.class, this::addRow);
          default -> throw new IllegalArgumentException("Unknown query '%s'".formatted(query));
        };
  }

  /** Applies one output record, and throws if it is malformed or cannot follow the earlier ones. */
  public void applyRecord(byte[] json) {
    recordHandler.accept(json);
  }

  public Digest getDigest() {
    return digest;
  }

  private static <T> Consumer<byte[]> parseRows(Class<T> type, Consumer<T> rowHandler) {
    ObjectReader reader =
        Json.MAPPER
            .readerFor(type)
            .with(
                DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);
    return json -> rowHandler.accept(reader.readValue(json));
  }

  private void addRow(Record row) {
    digest = digest.addDigest(Digest.ofRow(row));
  }

  private void removeRow(Record row) {
    digest = digest.subtractDigest(Digest.ofRow(row));
  }

  private <T extends Record> Consumer<T> replaceRows(
      Function<T, Object> keySelector, BiPredicate<@Nullable T, T> isValidUpdate) {
    Map<Object, T> rowsByKey = new HashMap<>();
    return row -> {
      T previous = rowsByKey.put(keySelector.apply(row), row);
      checkUpdate(isValidUpdate.test(previous, row), previous, row);
      if (previous != null) {
        removeRow(previous);
      }
      addRow(row);
    };
  }

  private Consumer<BidCount> sumWindows() {
    Map<Long, BidCount> lastWindows = new HashMap<>();
    Map<Long, Long> totals = new HashMap<>();
    Consumer<BidderTotal> totalHandler = replaceRows(BidderTotal::bidder, (_, _) -> true);
    return row -> {
      BidCount previous = lastWindows.put(row.bidder(), row);
      checkUpdate(
          row.bidCount() > 0
              && row.windowStart() % WINDOW_MILLIS == 0
              && row.windowEnd() == row.windowStart() + WINDOW_MILLIS
              && (previous == null || row.windowStart() >= previous.windowEnd()),
          previous,
          row);
      totalHandler.accept(
          new BidderTotal(
              row.bidder(), requireNonNull(totals.merge(row.bidder(), row.bidCount(), Long::sum))));
    };
  }

  /** Only the worst of ten bids may leave, and a bid may enter only once. */
  private Consumer<TopChange> applyTopChanges() {
    Map<Long, List<Bid>> topsByAuction = new HashMap<>();
    return change -> {
      List<Bid> top = topsByAuction.computeIfAbsent(change.bid().auction(), _ -> new ArrayList<>());
      if (change.added()) {
        checkUpdate(top.size() < 10 && !top.contains(change.bid()), top, change);
        top.add(change.bid());
        addRow(change.bid());
      } else {
        top.sort(NexmarkOracle.BEST_BID_FIRST);
        checkUpdate(top.size() == 10 && top.getLast().equals(change.bid()), top, change);
        removeRow(top.removeLast());
      }
    };
  }

  private static void checkUpdate(boolean isValid, @Nullable Object previous, Record row) {
    if (!isValid) {
      throw new IllegalStateException("%s cannot follow %s".formatted(row, previous));
    }
  }
}
