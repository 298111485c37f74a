package io.keyflow.coordinator.diagnosis;

import io.keyflow.protocol.control.OperatorStatistics;
import java.util.Optional;
import io.keyflow.protocol.control.WorkerStatistics;
/** A member's current statistics. */
public record WorkerLoad(String name, WorkerStatistics statistics) {
  Optional<OperatorStatistics> findOperator(String id) {
    return statistics.getOperatorsList().stream()
        .filter(operator -> operator.getId().equals(id))
        .findFirst();
  }
}
