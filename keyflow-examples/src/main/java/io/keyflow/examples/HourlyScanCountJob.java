package io.keyflow.examples;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.format.Formats;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.window.WindowResult;
import io.keyflow.api.window.Windows;
import java.time.Duration;

/**
 * Counts scans per facility and hour. The view {@code hourly} lists the open hours and those of the
 * last day, and the topic {@code hourly-scan-counts} receives each final count.
 */
public final class HourlyScanCountJob implements Job {
  @Override
  public void define(JobBuilder job) {
    Windows hours = Windows.ofTumbling(Duration.ofHours(1)).withRetention(Duration.ofDays(1));
    job.readJson("scans", Scan.class)
        .withEventTime(EventTime.of(Scan::eventTime, Duration.ofMinutes(5)))
        .keyBy(Scan.class, Scan::facility)
        .aggregateWindows(
            "hourly", hours, Codecs.LONG, () -> 0L, (count, scan) -> count + 1, Long::sum)
        .writeTo(
            "hourly-scan-counts",
            Formats.keyedJson(WindowResult.createCodec(Codecs.LONG), WindowResult::key));
  }
}
