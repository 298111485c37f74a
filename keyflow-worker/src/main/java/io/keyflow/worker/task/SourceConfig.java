package io.keyflow.worker.task;

import static io.keyflow.runtime.config.ConfigException.checkSetting;

import io.keyflow.runtime.config.ByteSize;
import io.keyflow.runtime.config.Setting;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/** The {@code source} section. */
public record SourceConfig(
    @Setting(defaultValue = "1MiB", description = "A larger source record is rejected.")
        ByteSize maxRecordSize,
    @Setting(
            defaultValue = "10s",
            description =
                "A record for which a decoder or a stateless function fails blocks its partition for this long. It is then held, if later records succeed and `source.max-held-size` allows it.")
        Duration holdDelay,
    @Setting(
            defaultValue = "0B",
            description =
                "Limit of the job's held source records, divided evenly among its partitions. A failing record that does not fit blocks its partition. A held one is applied out of order, and `lag_ms` includes it. At most 3MiB.")
        ByteSize maxHeldSize,
    @Setting(
            defaultValue = "700ms",
            description =
                "After a rollback, the keys that it may have changed are refused until the job is less than this far behind its input, but for at most 1 s after the state is restored.")
        Duration catchUpLag,
    @Setting(
            defaultValue = "true",
            description =
                "With `false`, all keys wait for the input from before a recovery and for `source.catch-up-lag` without a time limit, also while a partition is unreachable.")
        boolean serveWhileBehind,
    // Off by default, because an edit can leave the same files as a rotation, and would count
    // twice.
    // Turn it on if a file's name is used again. See journal/file-identity.md.
    @Setting(
            defaultValue = "false",
            description =
                "Declares that input files are rotated, so that new content under a known name is new input. With `false`, it stops the source.")
        boolean followRotation,
    @Setting(
            defaultValue = "256MiB",
            description =
                "Limit of a worker's copy of the events since the last durable checkpoint, which a rollback replays without reading the source. It grows only as needed. 0B disables it.")
        ByteSize replayBufferSize,
    @Setting(
            defaultValue = "200ms",
            description = "Time between watermarks. Only jobs that use event time send them.")
        Duration watermarkInterval,
    @Setting(
            defaultValue = "20s",
            description =
                "When a partition's event time jumps ahead, its watermark follows only if no record returns to the earlier time for this long.")
        Duration timeJumpDelay,
    @Setting(
            description =
                "After an interruption or a lag of over 1 s, processing-time timers wait for the input. They wait this long for a partition that does not advance, or for a held key of an earlier stage, and can then precede an event that was in time. By default, they wait without a limit.")
        Optional<Duration> maxTimerDelay,
    @Setting(
            defaultValue = "256MiB",
            description =
                "Limit of the estimated heap size of one reference table. Beyond it, the job processes no input.")
        ByteSize maxTableSize,
    @Setting(
            defaultValue = "60s",
            description =
                "A worker processes no input while its copy of a reference table has not been confirmed current for this long.")
        Duration maxTableLag) {
  public static final Duration UNLIMITED_TIMER_DELAY = ChronoUnit.FOREVER.getDuration();

  private static final long MAX_RECORD_SIZE_LIMIT_BYTES = 8 << 20;

  /** Held records are part of a Raft log entry, which Ratis limits to 4 MiB. */
  private static final long MAX_HELD_SIZE_LIMIT_BYTES = 3 << 20;

  public SourceConfig {
    checkSetting(maxTableLag.toSeconds() >= 1, "source.max-table-lag", maxTableLag, "at least 1s");
    checkSetting(holdDelay.isPositive(), "source.hold-delay", holdDelay, "a positive duration");
    checkSetting(
        maxHeldSize.bytes() <= MAX_HELD_SIZE_LIMIT_BYTES,
        "source.max-held-size",
        maxHeldSize,
        "at most 3MiB");
    checkSetting(
        maxRecordSize.bytes() > 0 && maxRecordSize.bytes() <= MAX_RECORD_SIZE_LIMIT_BYTES,
        "source.max-record-size",
        maxRecordSize,
        "1B to 8MiB");
    checkSetting(
        timeJumpDelay.isPositive(), "source.time-jump-delay", timeJumpDelay, "a positive duration");
    maxTimerDelay.ifPresent(
        delay ->
            checkSetting(delay.toSeconds() >= 1, "source.max-timer-delay", delay, "at least 1s"));
    checkSetting(catchUpLag.isPositive(), "source.catch-up-lag", catchUpLag, "a positive duration");
    checkSetting(
        watermarkInterval.isPositive(),
        "source.watermark-interval",
        watermarkInterval,
        "a positive duration");
  }

  /** Returns {@link #maxTimerDelay}, or {@link #UNLIMITED_TIMER_DELAY} if it is not set. */
  public Duration resolveMaxTimerDelay() {
    return maxTimerDelay.orElse(UNLIMITED_TIMER_DELAY);
  }
}
