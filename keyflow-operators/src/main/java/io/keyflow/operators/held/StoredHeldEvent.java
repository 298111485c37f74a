package io.keyflow.operators.held;

import io.keyflow.operators.record.RecordLayout;
import io.keyflow.operators.record.RecordMetadata;
import io.keyflow.operators.record.RecordOrigin;
import io.keyflow.operators.record.RejectedEvent;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint's held event, with all that a rejected record needs.
 *
 * @param origin null if the event derives from a timer
 */
public record StoredHeldEvent(
    String key, @Nullable RecordOrigin origin, RecordMetadata metadata, RejectedEvent content) {
  public static StoredHeldEvent fromItem(String key, HeldItem.Event event) {
    var metadata = new RecordMetadata();
    metadata.set(
        event.timestamp(), event.sourceTimestamp(), RecordLayout.NO_SPLIT, event.sourceOffset());
    metadata.setInputIndex(event.inputIndex());
    return new StoredHeldEvent(
        key,
        event.origin(),
        metadata,
        new RejectedEvent(
            event.renderStoredJson(), event.payload(), event.schema(), event.inputNames()));
  }
}
