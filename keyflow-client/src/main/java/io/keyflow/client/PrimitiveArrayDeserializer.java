package io.keyflow.client;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;

/** Reads each element as a single value. Jackson's own arrays bypass {@link ScalarDeserializer}. */
final class PrimitiveArrayDeserializer extends DelegatingDeserializer {
  private final Class<?> elementType;

  PrimitiveArrayDeserializer(Class<?> elementType, ValueDeserializer<?> delegate) {
    super(delegate);
    this.elementType = elementType;
  }

  @Override
  protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
    return new PrimitiveArrayDeserializer(elementType, delegate);
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) {
    if (!parser.hasToken(JsonToken.START_ARRAY)) {
      return super.deserialize(parser, context);
    }
    List<Object> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(context.readValue(parser, elementType));
    }
    Object array = Array.newInstance(elementType, elements.size());
    for (int index = 0; index < elements.size(); index++) {
      Array.set(array, index, elements.get(index));
    }
    return array;
  }
}
