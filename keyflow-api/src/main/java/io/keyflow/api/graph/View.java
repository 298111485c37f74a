package io.keyflow.api.graph;

import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.NestedOptionals;
import io.keyflow.api.function.ViewFunction;
import java.util.List;
import java.util.Map;

/** A named, queryable projection of a stage's state. */
public record View<V>(String name, Codec<V> codec, ViewFunction<V> function) {
  public View {
    NestedOptionals.checkJsonType(codec, "View '" + name + "'");
  }

  /**
   * Returns the function for one query's parameters. The view must have no pages.
   *
   * @throws InvalidParameterException if a parameter is unknown, missing or invalid
   */
  public ViewFunction<V> bindParameters(Map<String, String> parameters) {
    if (function instanceof ParameterizedView<?, V> parameterized) {
      return parameterized.bindParameters(parameters);
    }
    if (!parameters.isEmpty()) {
      InvalidParameterException.checkNames(parameters.keySet(), List.of());
    }
    return function;
  }
}
