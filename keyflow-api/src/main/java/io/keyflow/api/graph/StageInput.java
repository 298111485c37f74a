package io.keyflow.api.graph;

import io.keyflow.api.codec.Codec;
import io.keyflow.api.function.KeyedFunction;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One input of a keyed stage. {@code function} already applies the stage's late policy.
 *
 * @param name null unless the job has named the input
 */
public record StageInput<I, O>(
    Codec<I> codec, KeyedFunction<I, O> function, InputOrigins origins, @Nullable String name) {
  /** Creates an input without a name. */
  public StageInput(Codec<I> codec, KeyedFunction<I, O> function, InputOrigins origins) {
    this(codec, function, origins, null);
  }

  /** Creates an input to which nothing leads. */
  public StageInput(Codec<I> codec, KeyedFunction<I, O> function) {
    this(codec, function, new InputOrigins(Set.of(), Set.of(), Set.of()));
  }
}
