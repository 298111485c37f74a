package io.keyflow.tests.simulation.workload;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.time.TimeDomain;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * One input record, or the output of a timer.
 *
 * @param timeMillis unique among input records
 * @param timerDomain the domain of the timer that the event registers, if any
 */
public record InputEvent(
    String key,
    String group,
    int split,
    int offset,
    long timeMillis,
    Optional<TimeDomain> timerDomain) {
  static final long TIMER_DELAY_MILLIS = 700;

  static InputEvent createTimerOutput(String key, long timestamp) {
    return new InputEvent(key, "", -1, -1, timestamp, Optional.empty());
  }

  public boolean isTimerOutput() {
    return split < 0;
  }

  /** Returns a term whose sum over a set of events identifies that set. */
  long computeChecksum() {
    return new SplittableRandom(timeMillis).nextLong() >>> Integer.SIZE;
  }

  byte[] toJson() {
    ByteWriter output = new ByteWriter();
    Codecs.of(InputEvent.class).writeJson(this, new JsonWriter(output));
    return output.toByteArray();
  }
}
