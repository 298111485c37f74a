package io.keyflow.examples;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.state.ValueStateDescriptor;

/**
 * Counts the parcels whose latest scan is at each facility (view {@code inventory}, keyed by
 * facility).
 */
public final class FacilityInventoryJob implements Job {
  /** The value of the {@code inventory} view. */
  public record Inventory(long parcelCount) {}

  private record Position(String facility, long eventTime, long scanId) {}

  private record CountChange(String facility, int delta) {}

  private static final ValueStateDescriptor<Position> POSITION =
      new ValueStateDescriptor<>("position", Codecs.of(Position.class));
  private static final ValueStateDescriptor<Inventory> INVENTORY =
      new ValueStateDescriptor<>("inventory", Codecs.of(Inventory.class));

  @Override
  public void define(JobBuilder job) {
    job.readJson("scans", Scan.class)
        .keyBy(Scan::parcelId, StoredScan.class, StoredScan::from)
        .process("parcels", FacilityInventoryJob::moveParcel)
        .withState(POSITION)
        .keyBy(CountChange.class, CountChange::facility)
        .process("facilities", FacilityInventoryJob::applyChange)
        .withState(INVENTORY)
        .withView("inventory", INVENTORY);
  }

  private static void moveParcel(StoredScan scan, KeyedContext<CountChange> parcel) {
    Position previous = parcel.get(POSITION).get();
    if (previous == null) {
      parcel.emit(new CountChange(scan.facility(), 1));
    } else if (!scan.getOrder().isAfter(previous.eventTime(), previous.scanId())) {
      return;
    } else if (!previous.facility().equals(scan.facility())) {
      parcel.emit(new CountChange(previous.facility(), -1));
      parcel.emit(new CountChange(scan.facility(), 1));
    }
    parcel.get(POSITION).set(new Position(scan.facility(), scan.eventTime(), scan.scanId()));
  }

  private static void applyChange(CountChange change, KeyedContext<Void> facility) {
    long parcelCount = facility.get(INVENTORY).getOrDefault(new Inventory(0)).parcelCount();
    facility.get(INVENTORY).set(new Inventory(parcelCount + change.delta()));
  }
}
