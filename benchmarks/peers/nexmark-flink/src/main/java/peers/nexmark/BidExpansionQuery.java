package peers.nexmark;

import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.util.Collector;
import peers.nexmark.Event.Auction;
import peers.nexmark.Event.Bid;

/** Query 20. */
public final class BidExpansionQuery
    extends KeyedCoProcessFunction<
        Long, BidExpansionQuery.Selection, Bid, BidExpansionQuery.ExpandedBid> {
  /** An auction of another category than 10 is null, so that its bids stop waiting for it. */
  public static final class Selection {
    public long id;
    public Auction auction;
  }

  public static final class ExpandedBid {
    public Bid bid;
    public Auction auction;
  }

  private transient ValueState<Selection> selectionState;
  private transient ListState<Bid> waitingBids;
  private transient ExpandedBid reusedResult;

  static void defineQuery(Topics topics) {
    DataStream<Event> events = topics.readEvents();
    var selections =
        events
            .flatMap(
                (Event event, Collector<Selection> output) -> {
                  if (event.auction != null) {
                    var selection = new Selection();
                    selection.id = event.auction.id;
                    selection.auction = event.auction.category == 10 ? event.auction : null;
                    output.collect(selection);
                  }
                })
            .returns(Selection.class);
    topics.writeResults(
        selections
            .connect(Topics.selectBids(events))
            .keyBy(selection -> selection.id, bid -> bid.auction, Types.LONG)
            .process(new BidExpansionQuery()),
        null);
  }

  @Override
  public void open(OpenContext context) {
    selectionState =
        getRuntimeContext().getState(new ValueStateDescriptor<>("selection", Selection.class));
    waitingBids = getRuntimeContext().getListState(new ListStateDescriptor<>("waiting", Bid.class));
    reusedResult = new ExpandedBid();
  }

  @Override
  public void processElement1(Selection selection, Context context, Collector<ExpandedBid> output)
      throws Exception {
    selectionState.update(selection);
    if (selection.auction != null) {
      for (Bid bid : waitingBids.get()) {
        emitBid(bid, selection.auction, output);
      }
    }
    waitingBids.clear();
  }

  @Override
  public void processElement2(Bid bid, Context context, Collector<ExpandedBid> output)
      throws Exception {
    Selection selection = selectionState.value();
    if (selection == null) {
      waitingBids.add(bid);
    } else if (selection.auction != null) {
      emitBid(bid, selection.auction, output);
    }
  }

  private void emitBid(Bid bid, Auction auction, Collector<ExpandedBid> output) {
    reusedResult.bid = bid;
    reusedResult.auction = auction;
    output.collect(reusedResult);
  }
}
