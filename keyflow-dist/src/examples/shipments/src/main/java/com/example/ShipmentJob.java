package com.example;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.ReferenceTable;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.JsonFallback;
import io.keyflow.api.format.Formats;
import io.keyflow.api.format.TopicRecord;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.TwoInputKeyedFunction;
import io.keyflow.api.metrics.JobCounter;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.avro.AvroFormats;
import io.keyflow.registry.SchemaRegistry;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Optional;

/** Joins Avro scans with a compacted topic of manifests and a table of facilities. */
public final class ShipmentJob implements Job {
  enum Status {
    ARRIVED,
    DEPARTED,
    DELIVERED,
    @JsonFallback
    OTHER
  }

  record Scan(String parcelId, Instant time, String facility, Status status) {}

  record TracedScan(Scan scan, Optional<String> traceId) {}

  record Manifest(String service, LocalDate promisedDate) {}

  record Facility(String city) {}

  record Position(Instant time, Status status, String facility, Optional<String> city) {}

  record Shipment(Optional<Manifest> manifest, long scanCount, Optional<Position> latest) {}

  private static final Shipment NEW_SHIPMENT = new Shipment(Optional.empty(), 0, Optional.empty());
  private static final ValueStateDescriptor<Shipment> SHIPMENT =
      new ValueStateDescriptor<>("shipment", Codecs.of(Shipment.class));

  @Override
  public void define(JobBuilder job) {
    var registry = SchemaRegistry.of(job.getParameter("registry-url", "http://localhost:8081"));
    var scanFormat =
        Formats.sourceRecords(Formats.bytes(), AvroFormats.createFormat(registry, Scan.class));
    var tracker =
        new Tracker(
            job.readTable("facilities", Facility.class), job.createCounter("unknown-facilities"));

    job.readSource("scans", scanFormat)
        .filter(record -> !record.isTombstone())
        .map(record -> new TracedScan(record.value(), record.findHeader("trace-id")))
        .keyBy(TracedScan.class, traced -> traced.scan().parcelId())
        .processWith("shipments", job.readChanges("manifests", Manifest.class), tracker)
        .withState(SHIPMENT)
        .withView("shipment", SHIPMENT)
        .writeRecords("shipment-updates", Shipment.class, update -> update);
  }

  /** A parcel's scans and its manifest can arrive in either order. */
  private record Tracker(ReferenceTable<Facility> facilities, JobCounter unknownFacilities)
      implements TwoInputKeyedFunction<
          TracedScan, Optional<Manifest>, TopicRecord<String, Shipment>> {
    @Override
    public void processFirst(
        TracedScan traced, KeyedContext<TopicRecord<String, Shipment>> parcel) {
      Scan scan = traced.scan();
      Optional<String> city =
          Optional.ofNullable(facilities.get(scan.facility())).map(Facility::city);
      if (city.isEmpty()) {
        unknownFacilities.increment();
      }
      Shipment previous = parcel.get(SHIPMENT).getOrDefault(NEW_SHIPMENT);
      Position latest =
          previous
              .latest()
              .filter(position -> position.time().isAfter(scan.time()))
              .orElse(new Position(scan.time(), scan.status(), scan.facility(), city));
      var shipment =
          new Shipment(previous.manifest(), previous.scanCount() + 1, Optional.of(latest));
      parcel.get(SHIPMENT).set(shipment);

      var update =
          TopicRecord.of(parcel.getKey(), shipment)
              .withHeader("cause", "scan")
              .withTimestamp(parcel.getTimestamp());
      parcel.emit(traced.traceId().map(id -> update.withHeader("trace-id", id)).orElse(update));
    }

    @Override
    public void processSecond(
        Optional<Manifest> manifest, KeyedContext<TopicRecord<String, Shipment>> parcel) {
      if (manifest.isEmpty()) {
        parcel.get(SHIPMENT).clear();
        parcel.emit(
            TopicRecord.<String, Shipment>ofTombstone(parcel.getKey())
                .withHeader("cause", "deletion"));
        return;
      }
      Shipment previous = parcel.get(SHIPMENT).getOrDefault(NEW_SHIPMENT);
      var shipment = new Shipment(manifest, previous.scanCount(), previous.latest());
      parcel.get(SHIPMENT).set(shipment);
      parcel.emit(TopicRecord.of(parcel.getKey(), shipment).withHeader("cause", "manifest"));
    }
  }
}
