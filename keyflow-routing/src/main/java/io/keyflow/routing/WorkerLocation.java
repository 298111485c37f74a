package io.keyflow.routing;

import java.util.List;

/**
 * One worker's entry in a {@link LocationTable}.
 *
 * @param ranges the key groups assigned to the worker; may be empty
 * @param registered whether the worker has registered its key groups as served. Only a hint: the
 *     owner follows from {@code ranges}, so workers need not receive a table for each registration
 */
public record WorkerLocation(
    String name,
    Endpoint respAddress,
    Endpoint httpAddress,
    List<KeyGroupRange> ranges,
    boolean registered) {
  public WorkerLocation {
    ranges = List.copyOf(ranges);
  }
}
