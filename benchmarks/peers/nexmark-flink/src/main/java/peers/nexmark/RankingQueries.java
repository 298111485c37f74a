package peers.nexmark;

import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;
import peers.nexmark.Event.Bid;

/** Queries 18 and 19. */
public final class RankingQueries {
  public static final class TopChange {
    public boolean added;
    public Bid bid;
  }

  private static final int TOP_COUNT = 10;

  static void findLastBids(Topics topics) {
    topics.writeResults(
        Topics.selectBids(topics.readEvents())
            .keyBy(
                bid -> Tuple2.of(bid.bidder, bid.auction),
                Types.<Tuple2<Long, Long>>TUPLE(Types.LONG, Types.LONG))
            .process(new LastBidFunction()),
        bid -> bid.auction);
  }

  static void findTopBids(Topics topics) {
    topics.writeResults(
        Topics.selectBids(topics.readEvents())
            .keyBy(bid -> bid.auction)
            .process(new TopBidsFunction()),
        change -> change.bid.auction);
  }

  private static final class LastBidFunction
      extends KeyedProcessFunction<Tuple2<Long, Long>, Bid, Bid> {
    private transient ValueState<Bid> lastBid;

    @Override
    public void open(OpenContext context) {
      lastBid = getRuntimeContext().getState(new ValueStateDescriptor<>("last-bid", Bid.class));
    }

    @Override
    public void processElement(Bid bid, Context context, Collector<Bid> output) throws Exception {
      Bid last = lastBid.value();
      if (last == null || bid.id > last.id) {
        lastBid.update(bid);
        output.collect(bid);
      }
    }
  }

  /** Keeps a list from the best bid to the worst, which it modifies in place. */
  private static final class TopBidsFunction extends KeyedProcessFunction<Long, Bid, TopChange> {
    private transient ValueState<List<Bid>> topBids;
    private transient TopChange reusedChange;

    @Override
    public void open(OpenContext context) {
      topBids =
          getRuntimeContext()
              .getState(new ValueStateDescriptor<>("top-bids", Types.LIST(Types.POJO(Bid.class))));
      reusedChange = new TopChange();
    }

    @Override
    public void processElement(Bid bid, Context context, Collector<TopChange> output)
        throws Exception {
      List<Bid> top = topBids.value();
      if (top == null) {
        top = new ArrayList<>(TOP_COUNT);
        topBids.update(top);
      }
      int index = top.size();
      while (index > 0 && bid.isBetterThan(top.get(index - 1))) {
        index--;
      }
      if (index == TOP_COUNT) {
        return;
      }
      if (top.size() == TOP_COUNT) {
        emitChange(false, top.remove(TOP_COUNT - 1), output);
      }
      top.add(index, bid);
      emitChange(true, bid, output);
    }

    private void emitChange(boolean added, Bid bid, Collector<TopChange> output) {
      reusedChange.added = added;
      reusedChange.bid = bid;
      output.collect(reusedChange);
    }
  }
}
