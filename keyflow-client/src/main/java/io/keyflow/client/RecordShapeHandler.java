package io.keyflow.client;

import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.deser.DeserializationProblemHandler;
import tools.jackson.databind.deser.bean.BeanDeserializer;

/**
 * Reads a record from an object, which a job writes even if {@code JsonFormat} asks for an array.
 */
final class RecordShapeHandler extends DeserializationProblemHandler {
  @Override
  public Object handleUnexpectedToken(
      DeserializationContext context,
      JavaType type,
      JsonToken token,
      JsonParser parser,
      String message) {
    // After a discriminator, the parser is already within the object.
    boolean isObject =
        token == JsonToken.START_OBJECT
            || token == JsonToken.PROPERTY_NAME
            || token == JsonToken.END_OBJECT;
    return isObject
            && type.isRecordType()
            && context.findNonContextualValueDeserializer(type) instanceof BeanDeserializer reader
        ? reader.deserialize(parser, context)
        : NOT_HANDLED;
  }
}
