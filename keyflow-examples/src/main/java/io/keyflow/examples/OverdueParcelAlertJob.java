package io.keyflow.examples;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.StateReader;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.TimeDomain;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;

/**
 * Writes an alert to the topic {@code parcel-alerts} for each scan that no other scan of its parcel
 * follows within {@code job.parameters.hours} (default 6) of event time.
 *
 * <p>Event time follows the clock while no scans arrive, so the last scan of a night raises its
 * alert too. For a backfill that pauses, set {@code job.parameters.advance-while-idle} to false.
 */
public final class OverdueParcelAlertJob implements Job {
  /** One output record. */
  public record Alert(String parcelId, long lastScanTime) {}

  /** The deadline of each scan time whose timer has not fired. */
  private static final MapStateDescriptor<Long, Long> DEADLINES =
      new MapStateDescriptor<>("deadlines", Codecs.LONG, Codecs.LONG);

  @Override
  public void define(JobBuilder job) {
    Duration maxGap = Duration.ofHours(job.getParameter("hours", 6, Integer::parseUnsignedInt));
    EventTime<Scan> eventTime = EventTime.of(Scan::eventTime, Duration.ofMinutes(5));
    boolean advancesWhileIdle = job.getParameter("advance-while-idle", true, Boolean::parseBoolean);
    job.readJson("scans", Scan.class)
        .withEventTime(advancesWhileIdle ? eventTime.withIdleAdvance() : eventTime)
        .keyBy(Scan.class, Scan::parcelId)
        .process("gaps", new GapDetector(maxGap.toMillis()))
        .withState(DEADLINES)
        .withView("deadlines", Codecs.listOf(Codecs.LONG), OverdueParcelAlertJob::listDeadlines)
        .writeJson("parcel-alerts", Alert.class, Alert::parcelId);
  }

  private static List<Long> listDeadlines(StateReader parcel) {
    return parcel.get(DEADLINES).toMap().values().stream().sorted().toList();
  }

  /**
   * Decides when a timer fires, not when a scan arrives, so that alerts do not depend on arrival
   * order.
   */
  private record GapDetector(long maxGapMillis) implements KeyedFunction<Scan, Alert> {
    @Override
    public void processEvent(Scan scan, KeyedContext<Alert> parcel) {
      long deadline = scan.eventTime() + maxGapMillis;
      if (deadline <= parcel.getWatermark() || deadline < scan.eventTime()) {
        parcel.rejectEvent(
            "The alert deadline of event_time " + scan.eventTime() + " has passed or overflows");
        return;
      }
      parcel.get(DEADLINES).put(scan.eventTime(), deadline);
      parcel.registerTimer(TimeDomain.EVENT_TIME, deadline);
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Alert> parcel) {
      var deadlines = new TreeMap<>(parcel.get(DEADLINES).toMap());
      deadlines.forEach(
          (scanTime, deadline) -> {
            if (deadline == timestamp) {
              // After `hours` was lowered, earlier scans that this one follows in time have later
              // deadlines.
              deadlines.headMap(scanTime, true).keySet().forEach(parcel.get(DEADLINES)::remove);
              if (deadlines.subMap(scanTime, false, deadline, true).isEmpty()) {
                parcel.emit(new Alert(parcel.getKey(), scanTime));
              }
            }
          });
    }
  }
}
