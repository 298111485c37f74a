package io.keyflow.bench.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/**
 * Counters per 100 ms and histograms per second, indexed by epoch time, so that the timelines of
 * several machines can be added and any interval can be evaluated afterwards. Thread-safe.
 */
public final class Timeline {
  public static final int SLOT_MILLIS = 100;
  private static final int SLOTS_PER_SECOND = 1000 / SLOT_MILLIS;
  private static final long MAX_MICROS = 120_000_000;
  private static final int SIGNIFICANT_DIGITS = 2;

  /** The durations of which a timeline keeps histograms. */
  public enum Distribution {
    /** From the scheduled time of a query for an active parcel to its answer or failure. */
    QUERY_LATENCY,
    /** Likewise for a delivered parcel. */
    COLD_QUERY_LATENCY,
    /** Like the two above, for the view {@code history}. */
    HISTORY_LATENCY,
    COLD_HISTORY_LATENCY,
    /** From handing a scan to the producer to receiving an answer that reflects it. */
    FRESHNESS,
    /** From handing a scan to the producer to receiving a push that counts it. */
    PUSH_DELAY,
    /** From handing a scan to the producer to consuming the committed output for it. */
    OUTPUT_DELAY
  }

  /** The stored form of one second, with compressed HdrHistograms: about 1 KB of JSON. */
  public record EncodedSecond(
      long epochSecond, Map<Counter, List<Long>> counters, Map<Distribution, byte[]> histograms) {}

  private static final class Second {
    private final Map<Counter, AtomicLongArray> counters = new ConcurrentHashMap<>();
    private final Map<Distribution, Histogram> histograms = new ConcurrentHashMap<>();

    AtomicLongArray getSlots(Counter counter) {
      return counters.computeIfAbsent(counter, _ -> new AtomicLongArray(SLOTS_PER_SECOND));
    }

    Histogram getHistogram(Distribution distribution) {
      return histograms.computeIfAbsent(
          distribution, _ -> new AtomicHistogram(MAX_MICROS, SIGNIFICANT_DIGITS));
    }
  }

  private final Map<Long, Second> seconds = new ConcurrentHashMap<>();

  public void recordValue(Counter counter, long timeMillis, long value) {
    getSecond(timeMillis)
        .getSlots(counter)
        .accumulateAndGet(getSlotIndex(timeMillis), value, counter::mergeValues);
  }

  /** Counts one send in {@code counter}, and also in {@code lateCounter} if it was late. */
  public void recordSend(
      Counter counter, Counter lateCounter, long scheduledMillis, long sentMillis) {
    recordValue(counter, scheduledMillis, 1);
    if (sentMillis - scheduledMillis > Counter.MAX_SEND_DELAY_MILLIS) {
      recordValue(lateCounter, scheduledMillis, 1);
    }
  }

  public void recordDuration(Distribution distribution, long timeMillis, long durationMicros) {
    getSecond(timeMillis)
        .getHistogram(distribution)
        .recordValue(Math.clamp(durationMicros, 0, MAX_MICROS));
  }

  /** Merges the slots from the one that contains the start to the one before that of the end. */
  public long getValue(Counter counter, Interval interval) {
    long value = 0;
    for (long slot = interval.startMillis() / SLOT_MILLIS;
        slot < interval.endMillis() / SLOT_MILLIS;
        slot++) {
      Second second = seconds.get(slot / SLOTS_PER_SECOND);
      AtomicLongArray slots = second == null ? null : second.counters.get(counter);
      if (slots != null) {
        value = counter.mergeValues(value, slots.get((int) (slot % SLOTS_PER_SECOND)));
      }
    }
    return value;
  }

  /** Returns the durations, in microseconds, of the whole seconds within {@code interval}. */
  public Histogram getHistogram(Distribution distribution, Interval interval) {
    var sum = new Histogram(MAX_MICROS, SIGNIFICANT_DIGITS);
    for (long epochSecond = Math.ceilDiv(interval.startMillis(), 1000);
        epochSecond < interval.endMillis() / 1000;
        epochSecond++) {
      Second second = seconds.get(epochSecond);
      if (second != null) {
        sum.add(second.getHistogram(distribution));
      }
    }
    return sum;
  }

  public List<EncodedSecond> encodeSeconds() {
    return seconds.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .map(entry -> encodeSecond(entry.getKey(), entry.getValue()))
        .toList();
  }

  public void addSecond(EncodedSecond encoded) {
    long startMillis = encoded.epochSecond() * 1000;
    encoded
        .counters()
        .forEach(
            (counter, values) -> {
              for (int slot = 0; slot < SLOTS_PER_SECOND; slot++) {
                recordValue(counter, startMillis + (long) slot * SLOT_MILLIS, values.get(slot));
              }
            });
    encoded
        .histograms()
        .forEach(
            (distribution, bytes) ->
                getSecond(startMillis).getHistogram(distribution).add(decodeHistogram(bytes)));
  }

  private Second getSecond(long timeMillis) {
    return seconds.computeIfAbsent(timeMillis / 1000, _ -> new Second());
  }

  private static int getSlotIndex(long timeMillis) {
    return (int) (timeMillis % 1000 / SLOT_MILLIS);
  }

  private static EncodedSecond encodeSecond(long epochSecond, Second second) {
    Map<Counter, List<Long>> counters = new EnumMap<>(Counter.class);
    second.counters.forEach(
        (counter, slots) ->
            counters.put(
                counter, IntStream.range(0, SLOTS_PER_SECOND).mapToObj(slots::get).toList()));
    Map<Distribution, byte[]> histograms = new EnumMap<>(Distribution.class);
    second.histograms.forEach(
        (distribution, histogram) -> histograms.put(distribution, encodeHistogram(histogram)));
    return new EncodedSecond(epochSecond, counters, histograms);
  }

  private static byte[] encodeHistogram(Histogram histogram) {
    byte[] bytes = new byte[histogram.getNeededByteBufferCapacity()];
    return Arrays.copyOf(bytes, histogram.encodeIntoCompressedByteBuffer(ByteBuffer.wrap(bytes)));
  }

  private static Histogram decodeHistogram(byte[] bytes) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), MAX_MICROS);
    } catch (DataFormatException exception) {
      throw new IllegalArgumentException("A load record contains a corrupt histogram.", exception);
    }
  }
}
