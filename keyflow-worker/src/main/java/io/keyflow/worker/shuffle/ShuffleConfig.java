package io.keyflow.worker.shuffle;

import static io.keyflow.runtime.config.ConfigException.checkSetting;

import io.keyflow.runtime.config.ByteSize;
import io.keyflow.runtime.config.Setting;
import java.time.Duration;

/** The {@code shuffle} section. */
public record ShuffleConfig(
    @Setting(
            defaultValue = "auto",
            description =
                "`mesh` connects every pair of workers. `two-hop` routes over a grid, with about 3√N connections per worker. `gateway` has one connection per pair of machines. `auto` uses the mesh up to 24 workers, and then one of the others, by the number of workers per machine. Must be equal on all workers.")
        ExchangeKind exchange,
    @Setting(
            defaultValue = "500",
            description =
                "Messages per second that a worker spends on partly filled batches. A higher budget lowers latency and costs CPU. It should be equal on all workers.")
        int messageBudget,
    @Setting(
            defaultValue = "4MiB",
            description =
                "Limit of the records queued at each step of a keyed stage's shuffle in one worker. The mesh has three steps, the two-hop exchange four and the gateway exchange five.")
        ByteSize bufferSize,
    @Setting(
            defaultValue = "1s",
            description =
                "Each step also queues no more than it can pass on in this time, so that barriers reach a slow worker quickly.")
        Duration bufferTime,
    @Setting(
            defaultValue = "64MiB",
            description =
                "Sources pause while a worker holds this many bytes of sink records and rejected records that no durable checkpoint contains. At half of it the worker requests an early checkpoint.")
        ByteSize outputBufferSize) {
  private static final int MIN_WINDOW_BYTES = 256;

  /** The topology over which workers exchange records. */
  public enum ExchangeKind {
    AUTO,
    MESH,
    TWO_HOP,
    GATEWAY
  }

  public ShuffleConfig {
    checkSetting(messageBudget >= 1, "shuffle.message-budget", messageBudget, "at least 1");
    checkSetting(
        bufferSize.bytes() >= 1024 && bufferSize.bytes() <= 1 << 30,
        "shuffle.buffer-size",
        bufferSize,
        "1KiB to 1GiB");
    checkSetting(bufferTime.isPositive(), "shuffle.buffer-time", bufferTime, "a positive duration");
    checkSetting(
        outputBufferSize.bytes() >= 1024,
        "shuffle.output-buffer-size",
        outputBufferSize,
        "at least 1KiB");
  }

  long getNanosPerMessage() {
    return Duration.ofSeconds(1).toNanos() / messageBudget;
  }

  /** Returns the credit window of each input of a receiver that consumes {@code bytesPerNano}. */
  public int computeWindowBytes(double bytesPerNano, int inputCount) {
    double totalBytes = Math.min(bytesPerNano * bufferTime.toNanos(), (double) bufferSize.bytes());
    return Math.max(MIN_WINDOW_BYTES, (int) totalBytes / inputCount);
  }
}
