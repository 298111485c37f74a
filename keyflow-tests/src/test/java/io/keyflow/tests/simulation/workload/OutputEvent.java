package io.keyflow.tests.simulation.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.format.Formats;

/**
 * What a stage emits for an event or a timer.
 *
 * @param ordinal the number of earlier outputs of the key, according to its state
 * @param revision the number of the {@link JobRevision} that has emitted it
 */
public record OutputEvent(InputEvent event, long ordinal, int revision) {
  public static OutputEvent parseJson(String value) {
    byte[] json = value.getBytes(UTF_8);
    return Formats.json(Codecs.of(OutputEvent.class)).createDecoder().decode(json, 0, json.length);
  }

  String getKey() {
    return event.key();
  }
}
