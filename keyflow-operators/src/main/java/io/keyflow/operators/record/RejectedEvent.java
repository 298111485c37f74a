package io.keyflow.operators.record;

import java.util.List;

/**
 * A stage's event as it is kept. A resubmission uses the payload, because JSON cannot hold every
 * value.
 *
 * @param json in UTF-8
 * @param schema the stored form of the payload's schema
 * @param inputNames see {@link InputMatcher#getInputNames}
 */
@SuppressWarnings("ArrayRecordComponent")
public record RejectedEvent(byte[] json, byte[] payload, byte[] schema, List<String> inputNames) {}
