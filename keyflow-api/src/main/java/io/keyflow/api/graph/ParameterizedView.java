package io.keyflow.api.graph;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.function.ParameterizedViewFunction;
import io.keyflow.api.function.ViewFunction;
import io.keyflow.api.state.StateReader;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The function of a {@link View} that takes parameters: the fields of the record {@code P}. */
public final class ParameterizedView<P, V> implements ViewFunction<V> {
  /** The query interfaces interpret these themselves. */
  private static final List<String> RESERVED_NAMES =
      List.of("key", "after", "isolation", "timeout_ms", "cursor");

  private final Codec<P> parameterCodec;
  private final Schema schema;
  private final ParameterizedViewFunction<P, V> function;

  public ParameterizedView(
      String viewName, Codec<P> parameterCodec, ParameterizedViewFunction<P, V> function) {
    this.parameterCodec = parameterCodec;
    this.function = function;
    schema = parameterCodec.getSchema();
    if (schema.kind() != Schema.Kind.RECORD
        || !schema.children().stream().allMatch(ParameterText::isScalar)) {
      throw new IllegalArgumentException(
          "The parameters of view '%s' have the type %s, expected a record of scalar fields"
              .formatted(viewName, schema));
    }
    if (schema.names().stream().anyMatch(RESERVED_NAMES::contains)) {
      throw new IllegalArgumentException(
          "View '%s' has the parameters %s, but the names %s are reserved"
              .formatted(viewName, schema.names(), RESERVED_NAMES));
    }
  }

  /**
   * Returns the function for one query.
   *
   * @throws InvalidParameterException if a parameter is unknown, missing or invalid
   */
  public ViewFunction<V> bindParameters(Map<String, String> parameters) {
    InvalidParameterException.checkNames(parameters.keySet(), schema.names());
    P value = decodeRecord(renderRecord(parameters));
    return state -> function.computeValue(state, value);
  }

  @Override
  public @Nullable V computeValue(StateReader state) {
    return bindParameters(Map.of()).computeValue(state);
  }

  private ByteWriter renderRecord(Map<String, String> parameters) {
    var json = new JsonWriter(new ByteWriter());
    json.beginObject();
    for (int index = 0; index < schema.names().size(); index++) {
      String name = schema.names().get(index);
      String text = parameters.get(name);
      if (text != null) {
        json.writeName(name);
        try {
          ParameterText.writeJson(schema.children().get(index), text, json);
        } catch (DecodeException e) {
          throw new InvalidParameterException(
              "Invalid parameter %s: %s".formatted(name, e.getMessage()));
        }
      }
    }
    json.endObject();
    return json.getOutput();
  }

  private P decodeRecord(ByteWriter json) {
    try {
      return new JsonReader().readDocument(parameterCodec, json.getArray(), 0, json.getPosition());
    } catch (RuntimeException e) {
      // The record's constructor can refuse its arguments with any exception.
      throw new InvalidParameterException("Invalid parameters: " + e.getMessage());
    }
  }
}
