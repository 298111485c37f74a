package io.keyflow.worker.shuffle;

import static io.keyflow.protocol.config.ConfigException.checkSetting;

import io.keyflow.protocol.config.ByteSize;
import io.keyflow.protocol.config.Setting;

/** The {@code shuffle} section. */
public record ShuffleConfig(
    @Setting(
            defaultValue = "auto",
            description =
                "`mesh` connects every pair of workers. `two-hop` routes over a grid, with about 2√N connections per worker. `auto` chooses by worker count. Must be equal on all workers.")
        ExchangeKind exchange,
    @Setting(
            defaultValue = "1000",
            description =
                "Messages per second that a worker spends on partly filled batches. A higher budget lowers latency and costs CPU.")
        int messageBudget,
    @Setting(
            defaultValue = "16MiB",
            description =
                "Limit of the records that a worker has received and not yet processed or forwarded, per keyed stage and hop. Its send queues have the same limit.")
        ByteSize bufferSize,
    @Setting(
            defaultValue = "64MiB",
            description =
                "Limit of the sink records and rejected records that a worker holds between two barriers. At half of it the worker requests an early checkpoint.")
        ByteSize outputBufferSize) {

  /** The topology over which workers exchange records. */
  public enum ExchangeKind {
    AUTO,
    MESH,
    TWO_HOP
  }

  public ShuffleConfig {
    checkSetting(messageBudget >= 1, "shuffle.message-budget", messageBudget, "at least 1");
    checkSetting(
        bufferSize.bytes() >= 1024 && bufferSize.bytes() <= 1 << 30,
        "shuffle.buffer-size",
        bufferSize,
        "1KiB to 1GiB");
    checkSetting(
        outputBufferSize.bytes() >= 1024,
        "shuffle.output-buffer-size",
        outputBufferSize,
        "at least 1KiB");
  }
}
