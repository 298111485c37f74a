package io.keyflow.worker.serving;

import io.keyflow.worker.dataflow.JobStages;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;

/** The job whose views the worker's readers read. Thread-safe. */
final class ServedJob {
  /** {@code names} is another instance for each job, which tells the query server of a change. */
  record Views(JobStages stages, List<String> names) {
    Views(JobStages stages) {
      this(
          stages,
          Collections.unmodifiableList(new ArrayList<>(stages.getCode().graph().getViewNames())));
    }
  }

  private final Set<LeasedStateReader> readers = Collections.newSetFromMap(new WeakHashMap<>());
  private volatile Views views;

  ServedJob(JobStages stages) {
    views = new Views(stages);
  }

  Views getViews() {
    return views;
  }

  synchronized void addReader(LeasedStateReader reader) {
    readers.add(reader);
  }

  /** Also makes idle readers release the previous job, so that its classes can be unloaded. */
  synchronized void setJob(JobStages stages) {
    views = new Views(stages);
    readers.forEach(LeasedStateReader::releaseJob);
  }
}
