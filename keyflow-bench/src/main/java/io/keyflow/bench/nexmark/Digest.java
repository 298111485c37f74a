package io.keyflow.bench.nexmark;

import java.util.stream.Stream;

/** The size and the hash of a multiset of rows. Neither depends on their order. */
public record Digest(long rowCount, long hashSum) {
  static final Digest EMPTY = new Digest(0, 0);

  static Digest ofRows(Stream<? extends Record> rows) {
    return rows.map(Digest::ofRow).reduce(EMPTY, Digest::addDigest);
  }

  /** Multiplication and shifts keep the errors of two rows from cancelling each other. */
  static Digest ofRow(Record row) {
    long hash = (row.hashCode() + 1L) * 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 29)) * 0xBF58476D1CE4E5B9L;
    return new Digest(1, hash ^ (hash >>> 32));
  }

  Digest addDigest(Digest other) {
    return new Digest(rowCount + other.rowCount, hashSum + other.hashSum);
  }

  Digest subtractDigest(Digest other) {
    return new Digest(rowCount - other.rowCount, hashSum - other.hashSum);
  }
}
