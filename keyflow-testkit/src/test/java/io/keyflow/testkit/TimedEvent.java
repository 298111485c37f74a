package io.keyflow.testkit;

import io.keyflow.api.EventStream;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.KeyedStream;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.format.Formats;
import io.keyflow.api.time.EventTime;
import java.time.Duration;
import java.util.List;

/** The input of the tests of windows and joins, whose watermark only the test advances. */
record TimedEvent(String key, long time, long id) {
  static EventStream<TimedEvent> read(JobBuilder job, String sourceName) {
    return job.readJson(sourceName, TimedEvent.class)
        .withEventTime(EventTime.of(TimedEvent::time, Duration.ofDays(365)));
  }

  static KeyedStream<TimedEvent> readKeyed(JobBuilder job, String sourceName) {
    return read(job, sourceName).keyBy(TimedEvent.class, TimedEvent::key);
  }

  /** Writes each line with the timestamp that a later stage sees, and whether it is late there. */
  static void writeWithTimestamps(EventStream<String> lines) {
    lines
        .keyBy(Codecs.STRING, _ -> "all")
        .<String>process(
            "observer",
            (line, context) ->
                context.emit(
                    appendTimestamp(
                        line,
                        context.getTimestamp(),
                        context.getTimestamp() <= context.getWatermark())))
        .writeTo("output", Formats.keyedJson(Codecs.STRING, _ -> ""));
  }

  static String appendTimestamp(String line, long timestamp, boolean isLate) {
    return line + " at " + timestamp + (isLate ? " late" : "");
  }

  static List<String> listOutput(JobHarness harness) {
    return harness.getOutput("output").stream()
        .map(record -> String.valueOf(record.value()).replace("\"", ""))
        .toList();
  }

  static List<String> listRejectedEvents(JobHarness harness) {
    return harness.getRejectedRecords().stream().map(RejectedRecord::content).toList();
  }

  String toJson() {
    return "{\"key\":\"%s\",\"time\":%d,\"id\":%d}".formatted(key, time, id);
  }
}
