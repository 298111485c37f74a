package io.keyflow.coordinator.source;

import io.keyflow.api.connector.SplitPosition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The names by which operators and jobs refer to splits. */
public final class SplitNames {
  private SplitNames() {}

  /** Indexes each split by its ID, and a topic's partition {@code TOPIC-N} also by {@code N}. */
  public static Map<String, SplitPosition> indexSplits(List<SplitPosition> splits) {
    Map<String, SplitPosition> splitsByName = new HashMap<>();
    splits.forEach(split -> splitsByName.put(split.splitId(), split));
    if (splits.stream().map(SplitPosition::identity).distinct().count() == 1) {
      for (SplitPosition split : splits) {
        String number = split.splitId().substring(split.splitId().lastIndexOf('-') + 1);
        if (number.matches("[0-9]+")) {
          splitsByName.putIfAbsent(number, split);
        }
      }
    }
    return splitsByName;
  }
}
