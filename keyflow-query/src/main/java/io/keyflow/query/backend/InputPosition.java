package io.keyflow.query.backend;

/** The record at {@code offset} in the split that a client calls {@code partition}. */
public record InputPosition(String source, String partition, long offset) {
  @Override
  public String toString() {
    return source + ":" + partition + ":" + offset;
  }
}
