package io.keyflow.api.graph;

import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.NestedOptionals;
import io.keyflow.api.function.ViewFunction;
import io.keyflow.api.state.StateReader;

/** A named, queryable projection of a stage's state. */
public record View<V>(String name, Codec<V> codec, ViewFunction<V> function) {
  public View {
    NestedOptionals.checkJsonType(codec, "View '" + name + "'");
  }

  /**
   * Writes the key's value as JSON and returns true, or writes nothing and returns false if it is
   * absent.
   */
  public boolean renderJson(StateReader state, JsonWriter output) {
    V value = function.computeValue(state);
    if (value == null) {
      return false;
    }
    codec.writeJson(value, output);
    return true;
  }
}
