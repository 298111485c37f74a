package io.keyflow.operators.record;

/** The names of a source split. Unlike the split's number, they are valid in every attempt. */
public record RecordOrigin(String source, String partition) {}
