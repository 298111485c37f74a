package io.keyflow.connectors.kafka;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import org.apache.kafka.common.utils.Time;

/** The clock of Kafka's network client, whose backoffs a step of the wall clock must not extend. */
enum MonotonicTime implements Time {
  INSTANCE;

  /** Kafka's client takes the time 0 for "never". */
  private static final long OFFSET_MILLIS =
      System.currentTimeMillis() - NANOSECONDS.toMillis(System.nanoTime());

  static long measureWallClockOffsetMillis() {
    return System.currentTimeMillis() - INSTANCE.milliseconds();
  }

  @Override
  public long milliseconds() {
    return OFFSET_MILLIS + NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public long nanoseconds() {
    return System.nanoTime();
  }

  @Override
  public void sleep(long millis) {
    Time.SYSTEM.sleep(millis);
  }
}
