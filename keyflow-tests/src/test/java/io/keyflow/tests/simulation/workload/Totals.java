package io.keyflow.tests.simulation.workload;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.format.Formats;
import java.util.List;

/** The state of a key in either stage. Any lost or repeated event changes the checksum. */
public record Totals(long count, long checksum, long firedTimerCount) {
  public static final Totals ZERO = new Totals(0, 0, 0);

  /** Returns the totals of {@code events} after all their timers have fired. */
  public static Totals sumEvents(List<InputEvent> events) {
    return new Totals(
        events.size(),
        events.stream().mapToLong(InputEvent::computeChecksum).sum(),
        events.stream().filter(event -> event.timerDomain().isPresent()).count());
  }

  /** Parses a view's value, in which {@code null} stands for an absent key. */
  public static Totals parseJson(byte[] array, int offset, int length) {
    return array[offset] == 'n'
        ? ZERO
        : Formats.json(Codecs.of(Totals.class)).createDecoder().decode(array, offset, length);
  }

  public boolean hasSameEvents(Totals other) {
    return count == other.count && checksum == other.checksum;
  }

  public Totals add(Totals other) {
    return new Totals(
        count + other.count, checksum + other.checksum, firedTimerCount + other.firedTimerCount);
  }
}
