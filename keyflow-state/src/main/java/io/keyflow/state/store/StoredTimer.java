package io.keyflow.state.store;

/** A copy of one timer. */
public record StoredTimer(String key, int domain, long timestamp) {}
