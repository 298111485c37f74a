package io.keyflow.api.builtin;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The job's functions on aggregates. They may modify and return their arguments. A null aggregate
 * stands for no events.
 */
public record Aggregation<T, A>(
    Codec<A> codec,
    Supplier<A> initialValue,
    BiFunction<A, T, A> accumulator,
    @Nullable BinaryOperator<A> merger) {
  A addEvent(@Nullable A aggregate, T event) {
    return requireNonNull(
        accumulator.apply(aggregate == null ? initialValue.get() : aggregate, event),
        "accumulator must not return null");
  }

  A mergeAggregates(@Nullable A earlier, A later) {
    return earlier == null
        ? later
        : requireNonNull(
            requireNonNull(merger).apply(earlier, later), "merger must not return null");
  }

  /** Returns an aggregate whose modification does not affect {@code aggregate}. */
  A copyAggregate(A aggregate) {
    if (codec.hasImmutableValues()) {
      return aggregate;
    }
    var output = new ByteWriter();
    codec.encode(aggregate, output);
    return codec.decode(new ByteReader(output.toByteArray()));
  }
}
