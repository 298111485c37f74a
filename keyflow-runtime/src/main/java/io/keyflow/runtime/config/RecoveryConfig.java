package io.keyflow.runtime.config;

import static io.keyflow.runtime.config.ConfigException.checkSetting;

import java.time.Duration;

/** The {@code recovery} section. No value here affects safety. */
public record RecoveryConfig(
    @Setting(
            defaultValue = "215ms",
            description =
                "How long a silent worker's machine may leave connection requests unanswered before a new attempt starts without the worker. They begin after 2.5 times `lease.renewal-interval`. Grows for a machine that has had near misses.")
        Duration probeTimeout,
    @Setting(
            defaultValue = "500ms",
            description =
                "Heartbeat silence after which a worker whose machine still answers is suspected, and its successors prepare.")
        Duration suspicionTimeout,
    @Setting(
            defaultValue = "1100ms",
            description =
                "Heartbeat silence after which a new attempt starts without a worker whose machine still answers. Grows to at most twice this for a machine with repeated near misses.")
        Duration evictionTimeout,
    @Setting(
            defaultValue = "10s",
            description =
                "Replaces `recovery.probe-timeout` and `recovery.eviction-timeout` while most workers are silent, and until a starting job serves.")
        Duration majorityEvictionTimeout,
    @Setting(
            defaultValue = "0",
            description =
                "A stopped job starts as soon as this many workers have joined. With 0 it starts after `recovery.join-delay`; with too few, at most 30 s after the last join.")
        int initialWorkerCount,
    @Setting(
            defaultValue = "3s",
            description = "New workers get key groups once no worker has joined for this long.")
        Duration joinDelay,
    @Setting(
            defaultValue = "30s",
            description =
                "Upper limit of the exponential delay between attempts that keep failing.")
        Duration maxRestartBackoff,
    @Setting(
            defaultValue = "5s",
            description =
                "How long a worker may be hung, unreachable for its peers or much slower per record before it loses its key groups.")
        Duration unhealthyTimeout,
    @Setting(
            defaultValue = "60s",
            description =
                "Time before an unhealthy worker gets key groups again, and for which a degraded machine must stay healthy. Doubles with each repetition.")
        Duration quarantineDuration) {
  public RecoveryConfig {
    checkSetting(
        probeTimeout.toMillis() >= 10, "recovery.probe-timeout", probeTimeout, "at least 10ms");
    checkSetting(
        suspicionTimeout.isPositive() && suspicionTimeout.compareTo(evictionTimeout) <= 0,
        "recovery.suspicion-timeout",
        suspicionTimeout,
        "a positive duration of at most recovery.eviction-timeout, " + evictionTimeout);
    checkSetting(
        majorityEvictionTimeout.compareTo(evictionTimeout) >= 0,
        "recovery.majority-eviction-timeout",
        majorityEvictionTimeout,
        "at least recovery.eviction-timeout, " + evictionTimeout);
    checkSetting(
        initialWorkerCount >= 0, "recovery.initial-worker-count", initialWorkerCount, "at least 0");
    checkSetting(
        maxRestartBackoff.isPositive(),
        "recovery.max-restart-backoff",
        maxRestartBackoff,
        "a positive duration");
    checkSetting(
        unhealthyTimeout.isPositive(),
        "recovery.unhealthy-timeout",
        unhealthyTimeout,
        "a positive duration");
  }
}
