package io.keyflow.testkit;

/** A source record that could not be decoded, or an event that a function rejected. */
public record RejectedRecord(String content, String cause) {}
