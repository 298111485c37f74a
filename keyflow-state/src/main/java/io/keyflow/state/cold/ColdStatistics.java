package io.keyflow.state.cold;

/**
 * The division of one store's state between memory and segments.
 *
 * @param stubBytes memory of the stubs, without their index slots
 * @param hotBytes memory of the other entries, except those that were recently found unable to
 *     become cold
 * @param segmentBytes the size of the segments that stubs refer to
 * @param liveBytes the part of {@code segmentBytes} that is not garbage
 */
public record ColdStatistics(
    long coldKeyCount,
    long stubBytes,
    long hotBytes,
    long segmentCount,
    long segmentBytes,
    long liveBytes) {
  public static final ColdStatistics EMPTY = new ColdStatistics(0, 0, 0, 0, 0, 0);
}
