package io.keyflow.api.function;

/** Emits any number of events for a pair of a join. It must not modify the pair's events. */
@FunctionalInterface
public interface ProcessJoinFunction<L, R, O> {
  void processPair(L left, R right, JoinContext<O> context);
}
