package io.keyflow.connectors.file;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Finds files or positions by their first line and their prefix checksums, so that files with a
 * common first line are not all compared with each other.
 *
 * <p>Thread ownership: its creator.
 */
final class PrefixIndex<T> {
  /** The first line, and the last of {@code checksumCount} prefix checksums. */
  private record Prefix(String identity, int checksumCount, int checksum) {
    static Prefix of(String identity, FileFingerprint fingerprint, int checksumCount) {
      return new Prefix(
          identity,
          checksumCount,
          checksumCount == 0 ? 0 : fingerprint.prefixChecksums().get(checksumCount - 1));
    }
  }

  private record Start(String identity, int twoLineChecksum) {}

  private final Map<Start, List<T>> valuesByStart = new HashMap<>();
  private final Map<Prefix, List<T>> valuesByPrefix = new HashMap<>();
  private final Map<Prefix, List<T>> valuesByLongestPrefix = new HashMap<>();

  void addValue(String identity, FileFingerprint fingerprint, T value) {
    fingerprint
        .twoLineChecksum()
        .ifPresent(
            checksum ->
                valuesByStart
                    .computeIfAbsent(new Start(identity, checksum), _ -> new ArrayList<>())
                    .add(value));
    int maxCount = fingerprint.prefixChecksums().size();
    for (int count = 0; count <= maxCount; count++) {
      valuesByPrefix
          .computeIfAbsent(Prefix.of(identity, fingerprint, count), _ -> new ArrayList<>())
          .add(value);
    }
    valuesByLongestPrefix
        .computeIfAbsent(Prefix.of(identity, fingerprint, maxCount), _ -> new ArrayList<>())
        .add(value);
  }

  List<T> findSharingFirstLine(String identity) {
    return valuesByPrefix.getOrDefault(Prefix.of(identity, FileFingerprint.EMPTY, 0), List.of());
  }

  List<T> findSharingTwoLines(ListedFile file) {
    return findSharingTwoLines(file.identity(), file.head());
  }

  /** Returns the values that may start with all bytes of {@code fingerprint}. */
  List<T> findExtending(String identity, FileFingerprint fingerprint) {
    List<T> byPrefixes = findSharingPrefixes(identity, fingerprint);
    List<T> byTwoLines = findSharingTwoLines(identity, fingerprint);
    return fingerprint.twoLineChecksum().isPresent() && byTwoLines.size() < byPrefixes.size()
        ? byTwoLines
        : byPrefixes;
  }

  /** Returns the values that differ from the argument in no prefix that both have. */
  List<T> findCompatible(String identity, FileFingerprint fingerprint) {
    List<T> values = new ArrayList<>(findSharingPrefixes(identity, fingerprint));
    for (int count = 0; count < fingerprint.prefixChecksums().size(); count++) {
      values.addAll(
          valuesByLongestPrefix.getOrDefault(Prefix.of(identity, fingerprint, count), List.of()));
    }
    return values;
  }

  private List<T> findSharingPrefixes(String identity, FileFingerprint fingerprint) {
    return valuesByPrefix.getOrDefault(
        Prefix.of(identity, fingerprint, fingerprint.prefixChecksums().size()), List.of());
  }

  private List<T> findSharingTwoLines(String identity, FileFingerprint fingerprint) {
    OptionalInt checksum = fingerprint.twoLineChecksum();
    return checksum.isEmpty()
        ? List.of()
        : valuesByStart.getOrDefault(new Start(identity, checksum.getAsInt()), List.of());
  }
}
