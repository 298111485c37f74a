package io.keyflow.cli.local;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The kind of a local cluster's process. */
public enum NodeRole {
  KAFKA,
  COORDINATOR,
  WORKER;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
