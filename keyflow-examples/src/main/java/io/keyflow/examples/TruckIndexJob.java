package io.keyflow.examples;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * Answers "which parcels are on truck T" from an index that is keyed by truck. The view {@code
 * count} is their number, {@code parcels} pages through them with their loading times, and {@code
 * changes} pages through the truck's log.
 */
public final class TruckIndexJob implements Job {
  /** A parcel is put on a truck, or is unloaded if {@code truckId} is absent. */
  public record Loading(String parcelId, @Nullable String truckId, long eventTime) {}

  /** An item of the {@code changes} view. */
  public record TruckChange(String truckId, String parcelId, boolean loaded, long eventTime) {}

  private static final int PAGE_SIZE = 500;
  private static final ValueStateDescriptor<Loading> LATEST =
      new ValueStateDescriptor<>("latest", Codecs.of(Loading.class));
  private static final MapStateDescriptor<String, Long> PARCELS =
      new MapStateDescriptor<>("parcels", Codecs.STRING, Codecs.LONG);
  private static final ListStateDescriptor<TruckChange> CHANGES =
      new ListStateDescriptor<>("changes", Codecs.of(TruckChange.class), 1_000_000);

  @Override
  public void define(JobBuilder job) {
    job.readJson("loadings", Loading.class)
        .keyBy(Loading.class, Loading::parcelId)
        .process("parcels", TruckIndexJob::moveParcel)
        .withState(LATEST)
        .keyBy(TruckChange.class, TruckChange::truckId)
        .process("trucks", TruckIndexJob::applyChange)
        .withState(PARCELS, CHANGES)
        .withView("count", Codecs.INT, truck -> truck.get(PARCELS).size())
        .withPagedView("parcels", PARCELS, PAGE_SIZE)
        .withPagedView("changes", CHANGES, PAGE_SIZE);
  }

  private static void moveParcel(Loading loading, KeyedContext<TruckChange> parcel) {
    Loading previous = parcel.get(LATEST).get();
    if (previous != null && previous.eventTime() > loading.eventTime()) {
      return;
    }
    if (previous != null && previous.truckId() != null) {
      parcel.emit(new TruckChange(previous.truckId(), parcel.getKey(), false, loading.eventTime()));
    }
    if (loading.truckId() != null) {
      parcel.emit(new TruckChange(loading.truckId(), parcel.getKey(), true, loading.eventTime()));
    }
    parcel.get(LATEST).set(loading);
  }

  private static void applyChange(TruckChange change, KeyedContext<Void> truck) {
    if (change.loaded()) {
      truck.get(PARCELS).put(change.parcelId(), change.eventTime());
    } else {
      truck.get(PARCELS).remove(change.parcelId());
    }
    truck.get(CHANGES).add(change);
  }
}
