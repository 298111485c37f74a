package peers.nexmark;

import java.util.Set;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.util.Collector;

/** Query 3. Both inputs are tuples of the seller's ID and one value. */
public final class LocalSellerQuery
    extends KeyedCoProcessFunction<
        Long, Tuple2<Long, LocalSellerQuery.Offer>, Tuple2<Long, Long>, LocalSellerQuery.Offer> {
  public static final class Offer {
    public String name, city, state;
    public long auction;
  }

  private static final Set<String> STATES = Set.of("OR", "ID", "CA");

  private transient ValueState<Offer> seller;
  private transient ListState<Long> waitingAuctions;

  static void defineQuery(Topics topics) {
    DataStream<Event> events = topics.readEvents();
    var sellers =
        events
            .flatMap(
                (Event event, Collector<Tuple2<Long, Offer>> output) -> {
                  if (event.person != null && STATES.contains(event.person.state)) {
                    var offer = new Offer();
                    offer.name = event.person.name;
                    offer.city = event.person.city;
                    offer.state = event.person.state;
                    output.collect(Tuple2.of(event.person.id, offer));
                  }
                })
            .returns(Types.TUPLE(Types.LONG, Types.POJO(Offer.class)));
    var auctions =
        events
            .flatMap(
                (Event event, Collector<Tuple2<Long, Long>> output) -> {
                  if (event.auction != null && event.auction.category == 10) {
                    output.collect(Tuple2.of(event.auction.seller, event.auction.id));
                  }
                })
            .returns(Types.TUPLE(Types.LONG, Types.LONG));
    topics.writeResults(
        sellers
            .connect(auctions)
            .keyBy(seller -> seller.f0, auction -> auction.f0, Types.LONG)
            .process(new LocalSellerQuery()),
        null);
  }

  @Override
  public void open(OpenContext context) {
    seller = getRuntimeContext().getState(new ValueStateDescriptor<>("seller", Offer.class));
    waitingAuctions =
        getRuntimeContext().getListState(new ListStateDescriptor<>("waiting", Types.LONG));
  }

  @Override
  public void processElement1(Tuple2<Long, Offer> person, Context context, Collector<Offer> output)
      throws Exception {
    seller.update(person.f1);
    for (long auction : waitingAuctions.get()) {
      person.f1.auction = auction;
      output.collect(person.f1);
    }
    waitingAuctions.clear();
  }

  @Override
  public void processElement2(Tuple2<Long, Long> auction, Context context, Collector<Offer> output)
      throws Exception {
    Offer offer = seller.value();
    if (offer == null) {
      waitingAuctions.add(auction.f1);
    } else {
      offer.auction = auction.f1;
      output.collect(offer);
    }
  }
}
