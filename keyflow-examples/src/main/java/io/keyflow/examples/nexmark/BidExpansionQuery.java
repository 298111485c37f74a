package io.keyflow.examples.nexmark;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.TwoInputKeyedFunction;
import io.keyflow.api.state.ListState;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.examples.nexmark.Event.Auction;
import io.keyflow.examples.nexmark.Event.Bid;
import org.jspecify.annotations.Nullable;

/** Query 20: every bid for an auction of category 10, with that auction. */
final class BidExpansionQuery
    implements TwoInputKeyedFunction<
        BidExpansionQuery.Selection, Bid, BidExpansionQuery.ExpandedBid> {
  /** An auction of another category is null, so that its bids stop waiting for it. */
  record Selection(@Nullable Auction auction) {}

  record ExpandedBid(Bid bid, Auction auction) {}

  private static final ValueStateDescriptor<Selection> SELECTION =
      new ValueStateDescriptor<>("selection", Codecs.of(Selection.class));
  private static final ListStateDescriptor<Bid> WAITING_BIDS =
      new ListStateDescriptor<>("waiting-bids", Codecs.of(Bid.class), Integer.MAX_VALUE);

  static void defineQuery(Streams streams) {
    var bids = streams.selectBids().keyBy(Bid.class, bid -> Long.toString(bid.auction()));
    var expanded =
        streams
            .selectAuctions()
            .keyBy(
                auction -> Long.toString(auction.id()),
                Selection.class,
                auction -> new Selection(auction.category() == 10 ? auction : null))
            .processWith("auctions", bids, new BidExpansionQuery())
            .withState(SELECTION, WAITING_BIDS);
    Streams.appendResults(expanded, ExpandedBid.class);
  }

  @Override
  public void processFirst(Selection selection, KeyedContext<ExpandedBid> context) {
    context.get(SELECTION).set(selection);
    ListState<Bid> waiting = context.get(WAITING_BIDS);
    Auction auction = selection.auction();
    if (auction != null) {
      waiting.toList().forEach(bid -> context.emit(new ExpandedBid(bid, auction)));
    }
    waiting.clear();
  }

  @Override
  public void processSecond(Bid bid, KeyedContext<ExpandedBid> context) {
    Selection selection = context.get(SELECTION).get();
    if (selection == null) {
      context.get(WAITING_BIDS).add(bid);
    } else if (selection.auction() != null) {
      context.emit(new ExpandedBid(bid, selection.auction()));
    }
  }
}
