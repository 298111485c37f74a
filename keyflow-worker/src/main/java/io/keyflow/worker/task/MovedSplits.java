package io.keyflow.worker.task;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.Source;
import io.keyflow.operators.record.RecordOrigin;
import io.keyflow.protocol.manifest.SplitId;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Follows a stored record's split to a renamed or rebound source, as its position does (R3). */
public final class MovedSplits {
  private MovedSplits() {}

  /** Returns the only source that reads the split of {@code origin}, or else the stored name. */
  public static String findPresentSource(
      RecordOrigin origin, SplitCatalog splits, Map<String, Source> sources) {
    if (splits.getNumber(
            SplitId.newBuilder().setSource(origin.source()).setSplit(origin.partition()).build())
        >= 0) {
      return origin.source();
    }
    List<SplitId> namesakes = splits.listSplitsNamed(origin.partition());
    return namesakes.size() == 1 && isNamedAfterItsData(namesakes.getFirst(), sources)
        ? namesakes.getFirst().getSource()
        : origin.source();
  }

  /** A Kafka partition is, but files of unrelated sources can have one name. */
  private static boolean isNamedAfterItsData(SplitId split, Map<String, Source> sources) {
    return requireNonNull(sources.get(split.getSource()))
        .identifyData(split.getSplit(), "")
        .equals(Optional.of(split.getSplit()));
  }
}
