package io.keyflow.microbench.state;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.JsonNumber;
import io.keyflow.api.codec.Omittable;
import io.keyflow.api.graph.KeyedEdge;
import io.keyflow.api.graph.StageNode;
import io.keyflow.examples.IdleStockJob;
import io.keyflow.examples.ItemStockJob;
import io.keyflow.examples.ParcelTrackingJob;
import io.keyflow.examples.Scan;
import io.keyflow.examples.SimpleParcelTrackingJob;
import io.keyflow.examples.StockMovement;
import io.keyflow.examples.WarehouseStockJob;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A job with one shape of state, and a generator of its events. An item is a key or a map entry.
 */
public enum Workload {
  /** Parcel tracking, with 32 scans of varying length for each key. */
  PARCELS(32, new ParcelTrackingJob()),
  /** The same, written without regard to speed. */
  SIMPLE_PARCELS(32, new SimpleParcelTrackingJob()),
  /** One small counter for each key. */
  COUNTERS(1, new ItemStockJob()),
  /** A counter for each entry of a map, with up to a million entries in each map. */
  LARGE_MAPS(1, new WarehouseStockJob()),
  /** One timer for each key, which every event replaces. */
  TIMERS(1, new IdleStockJob());

  private static final int ENTRIES_PER_MAP = 1_000_000;
  private static final List<String> STATUSES =
      List.of("PICKED_UP", "ARRIVED", "DEPARTED", "OUT_FOR_DELIVERY");
  private static final List<String> NOTES =
      List.of("reweighed", "label damaged", "left at the rear door, signed");
  private static final List<String> FACILITIES =
      IntStream.range(0, 500)
          .mapToObj(index -> (index % 2 == 0 ? "YYC-SORT-" : "YVR-DC-") + index)
          .toList();
  private static final List<JsonNumber> COORDINATES =
      new SplittableRandom(1)
          .ints(8192, 250_000, 1_250_000)
          .mapToObj(value -> JsonNumber.parse(Double.toString(value / 1e4)))
          .toList();

  private final int eventsPerFullItem;

  @SuppressWarnings("ImmutableEnumChecker") // The jobs have no fields.
  private final Job job;

  @SuppressWarnings("ImmutableEnumChecker")
  private final KeyedEdge<?, Object> edge;

  @SuppressWarnings("unchecked") // encodeEvent passes the job's input type.
  Workload(int eventsPerFullItem, Job job) {
    this.eventsPerFullItem = eventsPerFullItem;
    this.job = job;
    edge =
        (KeyedEdge<?, Object>) JobBuilder.buildGraph(job).sources().getFirst().outputs().getFirst();
  }

  int getEventsPerFullItem() {
    return eventsPerFullItem;
  }

  StageNode<?> createStage() {
    return JobBuilder.buildGraph(job).stages().getFirst();
  }

  String getKey(int item) {
    return "1Z999AA1" + (1_000_000_000 + (this == LARGE_MAPS ? item / ENTRIES_PER_MAP : item));
  }

  void encodeEvent(int item, long timestamp, SplittableRandom random, ByteWriter output) {
    if (this != PARCELS && this != SIMPLE_PARCELS) {
      edge.payloadEncoder()
          .accept(
              new StockMovement("item-" + (100_000_000_000L + item), "", 1 + random.nextInt(9)),
              output);
      return;
    }
    Omittable<String> note =
        random.nextInt(20) == 0 ? Omittable.of(selectElement(NOTES, random)) : Omittable.absent();
    var scan =
        new Scan(
            getKey(item),
            random.nextLong(1L << 53),
            timestamp,
            selectElement(FACILITIES, random),
            selectElement(STATUSES, random),
            selectElement(COORDINATES, random),
            selectElement(COORDINATES, random),
            note);
    edge.payloadEncoder().accept(scan, output);
  }

  private static <T> T selectElement(List<T> elements, SplittableRandom random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
