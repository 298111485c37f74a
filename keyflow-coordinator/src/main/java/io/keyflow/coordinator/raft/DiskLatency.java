package io.keyflow.coordinator.raft;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * The members' fsync latencies, from which Raft's timeouts follow. Only the latency of the fastest
 * majority counts, so one slow disk prolongs no timeout and its member is replaced as the leader.
 * Thread-safe.
 */
final class DiskLatency {
  static final Duration SAMPLE_INTERVAL = Duration.ofMillis(200);

  private static final Duration SAMPLE_EXPIRY = Duration.ofSeconds(1);
  private static final long MAX_LATENCY_MILLIS = 2_000;

  /** A disk is reported after its latency has been at least this long for the duration below. */
  private static final long SLOW_LATENCY_MILLIS = 100;

  private static final Duration MIN_SLOW_DURATION = Duration.ofSeconds(3);

  private record Sample(long latencyMillis, long timeNanos, long lastFastNanos) {}

  private final IntSupplier memberCount;
  private final LongSupplier nanoClock;
  private final Map<String, Sample> samplesByMember = new TreeMap<>();

  DiskLatency(IntSupplier memberCount, LongSupplier nanoClock) {
    this.memberCount = memberCount;
    this.nanoClock = nanoClock;
  }

  synchronized void recordLatency(String memberName, long latencyMillis) {
    long nowNanos = nanoClock.getAsLong();
    Sample previous = samplesByMember.get(memberName);
    long lastFastNanos =
        previous == null || latencyMillis < SLOW_LATENCY_MILLIS
            ? nowNanos
            : previous.lastFastNanos();
    samplesByMember.put(memberName, new Sample(latencyMillis, nowNanos, lastFastNanos));
  }

  /** Returns the time in which a majority completes an fsync, or 0 if no majority reports. */
  synchronized long getMajorityLatencyMillis() {
    removeExpiredSamples();
    return samplesByMember.values().stream()
        .mapToLong(sample -> Math.min(sample.latencyMillis(), MAX_LATENCY_MILLIS))
        .sorted()
        .skip(memberCount.getAsInt() / 2)
        .findFirst()
        .orElse(0);
  }

  /** Names the slow disks if every majority includes one. */
  synchronized Optional<String> describeSlowDisks() {
    if (getMajorityLatencyMillis() < SLOW_LATENCY_MILLIS) {
      return Optional.empty();
    }
    String latencies =
        samplesByMember.entrySet().stream()
            .filter(
                entry ->
                    entry.getValue().timeNanos() - entry.getValue().lastFastNanos()
                        >= MIN_SLOW_DURATION.toNanos())
            .map(entry -> "%d ms on %s".formatted(entry.getValue().latencyMillis(), entry.getKey()))
            .collect(Collectors.joining(", "));
    return latencies.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "An fsync in node.data-directory takes %s, which delays checkpoints, recoveries and elections. Give the coordinators faster disks."
                .formatted(latencies));
  }

  private void removeExpiredSamples() {
    long nowNanos = nanoClock.getAsLong();
    samplesByMember
        .values()
        .removeIf(sample -> nowNanos - sample.timeNanos() > SAMPLE_EXPIRY.toNanos());
  }
}
