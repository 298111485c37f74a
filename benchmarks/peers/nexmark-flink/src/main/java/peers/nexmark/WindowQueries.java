package peers.nexmark;

import java.time.Duration;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.functions.windowing.WindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.SlidingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingProcessingTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;
import peers.nexmark.Event.Bid;

/** Queries 5, 7, 8, 11 and 12. Every window aggregates incrementally. */
public final class WindowQueries {
  public static final class HotAuction {
    public long windowEnd, auction, bidCount;
  }

  public static final class Activity {
    public long person;
    public String name;
    public boolean hasAuction;
  }

  public static final class NewSeller {
    public long person, windowStart;
    public String name;
  }

  public static final class BidCount {
    public long bidder, bidCount, windowStart, windowEnd;
  }

  private static final Duration WINDOW_SIZE = Duration.ofSeconds(10);
  private static final Duration SLIDE = Duration.ofSeconds(2);
  private static final int SHARD_COUNT = 64;

  static void findHotAuctions(Topics topics) {
    WindowFunction<Long, HotAuction, Long, TimeWindow> describeCount =
        (auction, window, counts, output) -> {
          var result = new HotAuction();
          result.windowEnd = window.getEnd();
          result.auction = auction;
          result.bidCount = counts.iterator().next();
          output.collect(result);
        };
    topics.writeResults(
        Topics.selectBids(topics.readTimedEvents())
            .map(bid -> bid.auction)
            .keyBy(auction -> auction)
            .window(SlidingEventTimeWindows.of(WINDOW_SIZE, SLIDE))
            .aggregate(
                new Counter(), describeCount, Counter.STATE_TYPE, Types.POJO(HotAuction.class))
            .keyBy(count -> count.windowEnd)
            .window(TumblingEventTimeWindows.of(SLIDE))
            .reduce(
                (first, second) ->
                    first.bidCount > second.bidCount
                            || (first.bidCount == second.bidCount && first.auction < second.auction)
                        ? first
                        : second),
        null);
  }

  static void findHighestBids(Topics topics) {
    topics.writeResults(
        Topics.selectBids(topics.readTimedEvents())
            .keyBy(bid -> bid.id % SHARD_COUNT)
            .window(TumblingEventTimeWindows.of(WINDOW_SIZE))
            .reduce(WindowQueries::selectHigher)
            .windowAll(TumblingEventTimeWindows.of(WINDOW_SIZE))
            .reduce(WindowQueries::selectHigher),
        null);
  }

  static void findNewSellers(Topics topics) {
    WindowFunction<Activity, NewSeller, Long, TimeWindow> selectSeller =
        (person, window, activities, output) -> {
          Activity activity = activities.iterator().next();
          if (activity.name != null && activity.hasAuction) {
            var seller = new NewSeller();
            seller.person = person;
            seller.name = activity.name;
            seller.windowStart = window.getStart();
            output.collect(seller);
          }
        };
    topics.writeResults(
        topics
            .readTimedEvents()
            .flatMap(
                (Event event, Collector<Activity> output) -> {
                  if (event.bid == null) {
                    var activity = new Activity();
                    activity.hasAuction = event.auction != null;
                    activity.person = activity.hasAuction ? event.auction.seller : event.person.id;
                    activity.name = activity.hasAuction ? null : event.person.name;
                    output.collect(activity);
                  }
                })
            .returns(Activity.class)
            .keyBy(activity -> activity.person)
            .window(TumblingEventTimeWindows.of(WINDOW_SIZE))
            .reduce(
                (sum, next) -> {
                  sum.name = next.name != null ? next.name : sum.name;
                  sum.hasAuction |= next.hasAuction;
                  return sum;
                },
                selectSeller,
                Types.POJO(NewSeller.class)),
        null);
  }

  /**
   * Flink also merges sessions that only touch, so its gap is 1 ms shorter, and its watermark 1 ms
   * later.
   */
  static void countSessionBids(Topics topics) {
    countBidsByBidder(
        topics,
        topics.readTimedEvents(Topics.MAX_DISORDER.plusMillis(1)),
        EventTimeSessionWindows.withGap(WINDOW_SIZE.minusMillis(1)),
        1);
  }

  static void countRecentBids(Topics topics) {
    countBidsByBidder(
        topics, topics.readEvents(), TumblingProcessingTimeWindows.of(WINDOW_SIZE), 0);
  }

  private static void countBidsByBidder(
      Topics topics,
      DataStream<Event> events,
      WindowAssigner<Object, TimeWindow> windows,
      long endCorrectionMillis) {
    WindowFunction<Long, BidCount, Long, TimeWindow> describeCount =
        (bidder, window, counts, output) -> {
          var result = new BidCount();
          result.bidder = bidder;
          result.bidCount = counts.iterator().next();
          result.windowStart = window.getStart();
          result.windowEnd = window.getEnd() + endCorrectionMillis;
          output.collect(result);
        };
    topics.writeResults(
        Topics.selectBids(events)
            .map(bid -> bid.bidder)
            .keyBy(bidder -> bidder)
            .window(windows)
            .aggregate(
                new Counter(), describeCount, Counter.STATE_TYPE, Types.POJO(BidCount.class)),
        count -> count.bidder);
  }

  private static Bid selectHigher(Bid first, Bid second) {
    return first.isBetterThan(second) ? first : second;
  }

  private static final class Counter implements AggregateFunction<Long, long[], Long> {
    static final TypeInformation<long[]> STATE_TYPE = TypeInformation.of(long[].class);

    @Override
    public long[] createAccumulator() {
      return new long[1];
    }

    @Override
    public long[] add(Long key, long[] count) {
      count[0]++;
      return count;
    }

    @Override
    public Long getResult(long[] count) {
      return count[0];
    }

    @Override
    public long[] merge(long[] first, long[] second) {
      first[0] += second[0];
      return first;
    }
  }
}
