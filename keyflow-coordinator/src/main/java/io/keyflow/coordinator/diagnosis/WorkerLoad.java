package io.keyflow.coordinator.diagnosis;

import io.keyflow.protocol.control.OperatorStatistics;
import io.keyflow.protocol.control.WorkerStatistics;
import java.util.Optional;

/** A member's current statistics. */
public record WorkerLoad(String name, WorkerStatistics statistics) {
  Optional<OperatorStatistics> findOperator(String id) {
    return statistics.getOperatorsList().stream()
        .filter(operator -> operator.getId().equals(id))
        .findFirst();
  }
}
