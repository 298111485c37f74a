package io.keyflow.api.codec;

/**
 * Converts a component of type {@code T} to and from the supported type {@code W}. A class
 * implements this interface directly, and has a constructor without parameters. It never receives
 * null, and {@code fromWire(toWire(value))} must equal {@code value}.
 *
 * <p>Thread ownership: immutable and shared by all threads.
 */
public interface FieldConverter<W, T> {
  /** Returns the component's value. An exception rejects the record. */
  T fromWire(W wireValue);

  W toWire(T value);
}
