package io.keyflow.registry;

import java.util.UUID;

/** Identifies a record's schema in a {@link SchemaRegistry}. */
public sealed interface SchemaId {
  /** Confluent's 32-bit ID, from a record's prefix or header. */
  record Numeric(int id) implements SchemaId {
    @Override
    public String toString() {
      return Integer.toString(id);
    }
  }

  /** Confluent's GUID, from a record's header. */
  record Guid(UUID guid) implements SchemaId {
    @Override
    public String toString() {
      return guid.toString();
    }
  }

  /** Apicurio's global ID or content ID, from a record's header. */
  record Apicurio(boolean isGlobal, long id) implements SchemaId {
    @Override
    public String toString() {
      return id + (isGlobal ? " (Apicurio's global ID)" : " (Apicurio's content ID)");
    }
  }
}
