package io.keyflow.registry;

import java.util.List;

/**
 * A schema of a {@link SchemaRegistry}.
 *
 * @param type {@code AVRO}, {@code PROTOBUF} or {@code JSON}
 * @param references the schemas that it imports
 */
public record RegisteredSchema(String type, String text, List<Reference> references) {
  /** One version of a subject. */
  public record Reference(String subject, int version) {}
}
