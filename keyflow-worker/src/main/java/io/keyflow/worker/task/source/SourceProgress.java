package io.keyflow.worker.task.source;

import io.keyflow.protocol.manifest.SplitId;
import java.util.Map;

/** The records that a source task has read since the process started, and its splits' offsets. */
public record SourceProgress(long recordCount, Map<SplitId, Long> offsetBySplit) {}
