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

/**
 * Writes an alert to the topic {@code parcel-alerts} for each scan that no other scan of its parcel
 * follows within six hours.
 */
public final class OverdueParcelAlertJob implements Job {
  /** One output record. */
  public record Alert(String parcelId, long lastScanTime) {}

  private static final long MAX_GAP_MILLIS = Duration.ofHours(6).toMillis();

  /** The event times whose timers have not fired. */
  private static final MapStateDescriptor<Long, Boolean> PENDING_TIMES =
      new MapStateDescriptor<>("pending-times", Codecs.LONG, Codecs.BOOLEAN);

  @Override
  public void define(JobBuilder job) {
    job.readJson("scans", Scan.class)
        .withEventTime(EventTime.of(Scan::eventTime, Duration.ofMinutes(5)))
        .keyBy(Scan.class, Scan::parcelId)
        .process("gaps", new GapDetector())
        .withState(PENDING_TIMES)
        .withView("pending", Codecs.listOf(Codecs.LONG), OverdueParcelAlertJob::listPendingTimes)
        .writeJson("parcel-alerts", Alert.class, Alert::parcelId);
  }

  private static List<Long> listPendingTimes(StateReader parcel) {
    return parcel.get(PENDING_TIMES).toMap().keySet().stream().sorted().toList();
  }

  /**
   * Decides when a timer fires, not when a scan arrives, so that alerts do not depend on arrival
   * order.
   */
  private static final class GapDetector implements KeyedFunction<Scan, Alert> {
    @Override
    public void processEvent(Scan scan, KeyedContext<Alert> parcel) {
      long deadline = scan.eventTime() + MAX_GAP_MILLIS;
      if (deadline <= parcel.getWatermark() || deadline < scan.eventTime()) {
        parcel.rejectEvent(
            "The alert deadline of event_time " + scan.eventTime() + " has passed or overflows");
        return;
      }
      parcel.get(PENDING_TIMES).put(scan.eventTime(), true);
      parcel.registerTimer(TimeDomain.EVENT_TIME, deadline);
    }

    @Override
    public void onTimer(TimeDomain domain, long deadline, KeyedContext<Alert> parcel) {
      long scanTime = deadline - MAX_GAP_MILLIS;
      parcel.get(PENDING_TIMES).remove(scanTime);
      if (listPendingTimes(parcel).stream().noneMatch(time -> time <= deadline)) {
        parcel.emit(new Alert(parcel.getKey(), scanTime));
      }
    }
  }
}
