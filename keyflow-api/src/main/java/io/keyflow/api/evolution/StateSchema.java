package io.keyflow.api.evolution;

import io.keyflow.api.codec.Schema;
import io.keyflow.api.state.ListStateDescriptor;
import io.keyflow.api.state.MapStateDescriptor;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.ValueStateDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of one state.
 *
 * @param keySchema null unless the state is a map
 * @param valueSchema of the value, a list element or a map value
 * @param maxLength zero unless the state is a list
 */
public record StateSchema(
    String name, Kind kind, @Nullable Schema keySchema, Schema valueSchema, int maxLength) {
  /** Checkpoints store these names. */
  public enum Kind {
    VALUE,
    LIST,
    MAP
  }

  public static StateSchema of(StateDescriptor descriptor) {
    return switch (descriptor) {
      case ValueStateDescriptor<?> value ->
          new StateSchema(value.name(), Kind.VALUE, null, value.codec().getSchema(), 0);
      case ListStateDescriptor<?> list ->
          new StateSchema(
              list.name(), Kind.LIST, null, list.elementCodec().getSchema(), list.maxLength());
      case MapStateDescriptor<?, ?> map ->
          new StateSchema(
              map.name(), Kind.MAP, map.keyCodec().getSchema(), map.valueCodec().getSchema(), 0);
    };
  }
}
