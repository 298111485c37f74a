package io.keyflow.worker.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.JsonWriter;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Base64;

/** Builds the JSON object that preserves a rejected record with its origin and cause. */
final class RejectedRecord {
  private final JsonWriter json = new JsonWriter(new ByteWriter());

  RejectedRecord(SplitCatalog splits, int splitNumber, long offset, String cause) {
    json.beginObject();
    splits
        .findSplit(splitNumber)
        .ifPresent(
            split -> {
              addText("source", split.getSource());
              addText("partition", split.getSplit());
              json.writeName("offset");
              json.writeLong(offset);
            });
    addText("cause", cause);
  }

  RejectedRecord addText(String name, String text) {
    json.writeName(name);
    // Replaces unpaired surrogates, which have no UTF-8 encoding.
    json.writeString(new String(text.getBytes(UTF_8), UTF_8));
    return this;
  }

  /**
   * Adds the content as {@code value} if it is valid UTF-8, and otherwise as {@code value_base64}.
   */
  RejectedRecord addContent(byte[] content) {
    try {
      return addText("value", UTF_8.newDecoder().decode(ByteBuffer.wrap(content)).toString());
    } catch (CharacterCodingException _) {
      return addText("value_base64", Base64.getEncoder().encodeToString(content));
    }
  }

  ByteWriter finishJson() {
    json.endObject();
    return json.getOutput();
  }
}
