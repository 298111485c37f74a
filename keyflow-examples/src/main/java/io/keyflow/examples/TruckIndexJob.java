package io.keyflow.examples;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.SourceStream;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.index.IndexEntry;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.StateReader;
import io.keyflow.api.state.ValueStateDescriptor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Answers "which parcels are on truck T, in the order of their loading" from the index {@code
 * parcels}. The view {@code log} pages through all loadings of a truck.
 */
public final class TruckIndexJob implements Job {
  /** A parcel is put on a truck, or is unloaded if {@code truckId} is absent. */
  public record Loading(
      String parcelId, @Nullable String truckId, long eventTime, @Nullable String destination) {}

  /** What the index shows of a parcel, besides its ID and its loading time. */
  public record Cargo(@Nullable String destination) {}

  private static final int LOG_PAGE_SIZE = 500;
  private static final ValueStateDescriptor<Loading> LATEST =
      new ValueStateDescriptor<>("latest", Codecs.of(Loading.class));
  private static final ListStateDescriptor<Loading> LOG =
      new ListStateDescriptor<>("log", Codecs.of(Loading.class), 1_000_000);

  @Override
  public void define(JobBuilder job) {
    SourceStream<Loading> loadings = job.readJson("loadings", Loading.class);
    loadings
        .keyBy(Loading.class, Loading::parcelId)
        .process("parcels", TruckIndexJob::moveParcel)
        .withState(LATEST)
        .withView("loading", LATEST)
        .withIndex("parcels", Codecs.LONG, Codecs.of(Cargo.class), TruckIndexJob::findTruck);
    loadings
        .filter(loading -> loading.truckId() != null)
        .keyBy(Loading.class, loading -> Objects.requireNonNull(loading.truckId()))
        .<Void>process("logs", (loading, truck) -> truck.get(LOG).add(loading))
        .withState(LOG)
        .withPagedView("log", LOG, LOG_PAGE_SIZE);
  }

  private static void moveParcel(Loading loading, KeyedContext<Void> parcel) {
    if (loading.eventTime() >= parcel.get(LATEST).getOrDefault(loading).eventTime()) {
      parcel.get(LATEST).set(loading);
    }
  }

  private static @Nullable IndexEntry<Long, Cargo> findTruck(StateReader parcel) {
    Loading latest = parcel.get(LATEST).get();
    return latest == null || latest.truckId() == null
        ? null
        : new IndexEntry<>(latest.truckId(), latest.eventTime(), new Cargo(latest.destination()));
  }
}
