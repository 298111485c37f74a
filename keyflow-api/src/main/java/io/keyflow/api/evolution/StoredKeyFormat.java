package io.keyflow.api.evolution;

/** The form in which a map state stores its keys, if that is not the form of their codec. */
public sealed interface StoredKeyFormat permits MapKeyConverter, SortKeyFormat {
  /** Returns the stored form of a key that the present codec has encoded. */
  byte[] toStoredKey(byte[] currentKey);

  /** The inverse of {@link #toStoredKey}. */
  byte[] toCurrentKey(byte[] storedKey);
}
