package io.keyflow.registry;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A schema of a {@link SchemaRegistry}.
 *
 * @param type {@code AVRO}, {@code PROTOBUF} or {@code JSON}
 * @param references the schemas that it imports
 */
public record RegisteredSchema(String type, String text, List<Reference> references) {
  /**
   * One version of a subject.
   *
   * @param name the name by which the importing schema refers to it
   */
  public record Reference(String subject, int version, @Nullable String name) {
    public Reference(String subject, int version) {
      this(subject, version, null);
    }
  }
}
