package io.keyflow.coordinator.history;

/**
 * Something that holds at present, and becomes an incident once it has lasted.
 *
 * @param subject empty if there is none
 * @param ageMillis how long it is known to have held when it is first seen
 * @param minDurationMillis a shorter period is no incident
 * @param lagMillis 0 unless the condition is a lag, whose greatest value the incident keeps
 */
record Condition(
    String kind,
    String subject,
    String cause,
    long ageMillis,
    long minDurationMillis,
    long lagMillis) {
  /** Bounds the incidents that the loss of many workers opens. */
  static final int MAX_COUNT_PER_KIND = 10;

  Condition(Enum<?> kind, String subject, String cause, long minDurationMillis) {
    this(kind.name(), subject, cause, 0, minDurationMillis, 0);
  }
}
