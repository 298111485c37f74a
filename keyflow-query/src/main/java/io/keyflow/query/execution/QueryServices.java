package io.keyflow.query.execution;

/** What the connections of one event loop execute their queries with. */
public record QueryServices(
    QueryExecutor executor, ConnectionScheduler scheduler, SlowViewPool slowViewPool) {}
