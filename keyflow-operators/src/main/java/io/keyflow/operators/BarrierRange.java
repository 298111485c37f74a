package io.keyflow.operators;

/**
 * The barriers of a {@link ReplayTimeline} between which a call first ran.
 *
 * @param startIndex a barrier that preceded the call
 * @param endIndex a barrier that followed it, or the barrier count if none is known to
 */
public record BarrierRange(int startIndex, int endIndex) {}
