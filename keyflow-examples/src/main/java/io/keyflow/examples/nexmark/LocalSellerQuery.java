package io.keyflow.examples.nexmark;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.TwoInputKeyedFunction;
import io.keyflow.api.state.ListState;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.examples.nexmark.Event.Auction;
import java.util.Set;

/** Query 3: the auctions of category 10 whose seller lives in one of three states. */
final class LocalSellerQuery
    implements TwoInputKeyedFunction<LocalSellerQuery.Seller, Long, LocalSellerQuery.Offer> {
  record Seller(String name, String city, String state) {}

  record Offer(String name, String city, String state, long auction) {}

  private static final Set<String> STATES = Set.of("OR", "ID", "CA");
  private static final ValueStateDescriptor<Seller> SELLER =
      new ValueStateDescriptor<>("seller", Codecs.of(Seller.class));
  private static final ListStateDescriptor<Long> WAITING_AUCTIONS =
      new ListStateDescriptor<>("waiting-auctions", Codecs.LONG, Integer.MAX_VALUE);

  static void defineQuery(Streams streams) {
    var auctions =
        streams
            .selectAuctions()
            .filter(auction -> auction.category() == 10)
            .keyBy(auction -> Long.toString(auction.seller()), Long.class, Auction::id);
    var offers =
        streams
            .selectPersons()
            .filter(person -> STATES.contains(person.state()))
            .keyBy(
                person -> Long.toString(person.id()),
                Seller.class,
                person -> new Seller(person.name(), person.city(), person.state()))
            .processWith("sellers", auctions, new LocalSellerQuery())
            .withState(SELLER, WAITING_AUCTIONS);
    Streams.appendResults(offers, Offer.class);
  }

  @Override
  public void processFirst(Seller seller, KeyedContext<Offer> context) {
    context.get(SELLER).set(seller);
    ListState<Long> waiting = context.get(WAITING_AUCTIONS);
    waiting.toList().forEach(auction -> emitOffer(seller, auction, context));
    waiting.clear();
  }

  @Override
  public void processSecond(Long auction, KeyedContext<Offer> context) {
    Seller seller = context.get(SELLER).get();
    if (seller == null) {
      context.get(WAITING_AUCTIONS).add(auction);
    } else {
      emitOffer(seller, auction, context);
    }
  }

  private static void emitOffer(Seller seller, long auction, KeyedContext<Offer> context) {
    context.emit(new Offer(seller.name(), seller.city(), seller.state(), auction));
  }
}
