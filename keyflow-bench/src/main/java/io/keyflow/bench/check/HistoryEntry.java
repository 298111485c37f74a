package io.keyflow.bench.check;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import org.jspecify.annotations.Nullable;

/**
 * One line of a history file. Scans and requests are written before they are sent, and replies
 * after they arrive, so a reply that precedes a request in the file also preceded it in real time.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = HistoryEntry.Header.class, name = "header"),
  @JsonSubTypes.Type(value = HistoryEntry.Produced.class, name = "produced"),
  @JsonSubTypes.Type(value = HistoryEntry.Request.class, name = "request"),
  @JsonSubTypes.Type(value = HistoryEntry.Reply.class, name = "reply"),
  @JsonSubTypes.Type(value = HistoryEntry.Push.class, name = "push")
})
sealed interface HistoryEntry {
  /** The first line. The workload's seed determines the content of every scan. */
  record Header(Workload workload, Shard shard) implements HistoryEntry {}

  /** The parcel's first {@code scanCount} scans have been handed to a producer. */
  record Produced(int parcelIndex, int scanCount) implements HistoryEntry {}

  /** A query. One that was refused or timed out has no reply. */
  record Request(long id, int parcelIndex, long timeMillis) implements HistoryEntry {}

  /** The envelope that answered request {@code id}. */
  record Reply(long id, String body, @Nullable String node, long timeMillis)
      implements HistoryEntry {}

  /** An envelope that the parcel's subscription received. */
  record Push(int parcelIndex, String body, long timeMillis) implements HistoryEntry {}
}
