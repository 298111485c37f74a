package io.keyflow.api.builtin;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A queue of aggregates that merges its contents in amortized constant time, with two stacks. The
 * cost of a view therefore follows the number of windows, and not its square.
 *
 * <p>Thread ownership: confined to one call.
 */
final class AggregateQueue<A> {
  private final Aggregation<?, A> aggregation;

  /** The older aggregates, oldest last. Each is merged with those that precede it in this list. */
  private final List<A> front = new ArrayList<>();

  private final List<A> back = new ArrayList<>();
  private @Nullable A mergedBack;

  AggregateQueue(Aggregation<?, A> aggregation) {
    this.aggregation = aggregation;
  }

  void addLast(A aggregate) {
    back.add(aggregate);
    mergedBack = aggregation.mergeAggregates(mergedBack, aggregation.copyAggregate(aggregate));
  }

  void removeFirst() {
    if (front.isEmpty()) {
      for (A aggregate : back.reversed()) {
        front.add(
            front.isEmpty()
                ? aggregate
                : aggregation.mergeAggregates(
                    aggregate, aggregation.copyAggregate(front.getLast())));
      }
      back.clear();
      mergedBack = null;
    }
    front.removeLast();
  }

  /** Returns a new aggregate of all elements, of which there must be at least one. */
  A mergeAll() {
    A mergedFront = front.isEmpty() ? null : aggregation.copyAggregate(front.getLast());
    return mergedBack == null
        ? requireNonNull(mergedFront)
        : aggregation.mergeAggregates(mergedFront, aggregation.copyAggregate(mergedBack));
  }
}
