package io.keyflow.testkit;

/** A record that a job wrote to a sink, with its key and value decoded as UTF-8. */
public record OutputRecord(String sinkName, String key, String value) {}
