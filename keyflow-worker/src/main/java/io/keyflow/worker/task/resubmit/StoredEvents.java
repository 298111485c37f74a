package io.keyflow.worker.task.resubmit;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.Schema;
import io.keyflow.api.evolution.IncompatibleSchemaException;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.evolution.StoredValues;
import io.keyflow.api.evolution.ValueConverter;
import io.keyflow.api.graph.StageNode;
import io.keyflow.operators.record.InputMatcher;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adapts a stage's rejected event to the present version of the job, as a held event is. */
final class StoredEvents {
  private StoredEvents() {}

  /**
   * Returns the present index of the event's input.
   *
   * @param sourceName the job's source from which the event derives, or null if that is unknown
   * @param isSourceRemoved if true, an equal type is no evidence: a replacing input can have it
   * @throws IllegalStateException if no input is known to be the event's
   */
  static int findInputIndex(
      StageNode<?> stage,
      String jobFingerprint,
      ResubmittedRecord record,
      @Nullable String sourceName,
      boolean isSourceRemoved) {
    List<String> inputNames =
        record.getInputNames().isEmpty()
            ? List.of()
            : List.of(record.getInputNames().split(" ", -1));
    var matcher = new InputMatcher(stage, jobFingerprint);
    return matcher.findInputIndex(
        record.getInputIndex(),
        inputNames,
        record.getSource(),
        sourceName,
        record.hasPayload() && !isSourceRemoved ? decodeSchema(record) : null);
  }

  /** Returns the event in the binary form of {@code codec}. */
  static <I> ByteWriter encodePayload(Codec<I> codec, ResubmittedRecord record) {
    var payload = new ByteWriter();
    if (record.hasPayload() && !isConvertedAsJson(codec, record)) {
      Schema schema = decodeSchema(record);
      try {
        ValueConverter.createForEvent("the rejected event", schema, codec.getSchema())
            .convert(new ByteReader(record.getPayload().toByteArray()), payload);
      } catch (IncompatibleSchemaException e) {
        if (!preservesJsonValues(schema, codec.getSchema())) {
          throw e;
        }
        codec.encode(parseValue(codec, record), payload);
      }
    } else if (record.getRenderedWithoutCodec()
        && StoredValues.containsOpaqueType(codec.getSchema())) {
      payload.writeBytes(Base64.getDecoder().decode(parseValue(Codecs.STRING, record)));
    } else {
      codec.encode(parseValue(codec, record), payload);
    }
    return payload;
  }

  /** No schema describes a change of a custom codec, but it can read the JSON that it wrote. */
  private static boolean isConvertedAsJson(Codec<?> codec, ResubmittedRecord record) {
    Schema schema = decodeSchema(record);
    return !schema.equals(codec.getSchema())
        && StoredValues.containsOpaqueType(schema)
        && !record
            .getValue()
            .toStringUtf8()
            .equals(
                '"' + Base64.getEncoder().encodeToString(record.getPayload().toByteArray()) + '"');
  }

  /**
   * Returns whether {@code current} either reads each JSON value of {@code stored} unchanged or
   * rejects it: no field is ignored, and no other converter interprets it.
   */
  private static boolean preservesJsonValues(Schema stored, Schema current) {
    if (stored.kind() == Schema.Kind.OPAQUE
        || !stored.converterName().equals(current.converterName())) {
      return false;
    }
    if (stored.kind() != current.kind()) {
      if (stored.kind() == Schema.Kind.OPTIONAL) {
        return preservesJsonValues(stored.children().getFirst(), current);
      }
      return current.kind() == Schema.Kind.OPTIONAL
          ? preservesJsonValues(stored, current.children().getFirst())
          : stored.children().isEmpty();
    }
    for (int index = 0; index < stored.children().size(); index++) {
      int currentIndex =
          stored.names().isEmpty() ? index : current.names().indexOf(stored.names().get(index));
      if (currentIndex < 0
          || !preservesJsonValues(
              stored.children().get(index), current.children().get(currentIndex))) {
        return false;
      }
    }
    return true;
  }

  private static Schema decodeSchema(ResubmittedRecord record) {
    return JobSchema.decodeSchema(record.getSchema().toByteArray());
  }

  private static <T> T parseValue(Codec<T> codec, ResubmittedRecord record) {
    byte[] json = record.getValue().toByteArray();
    return new JsonReader().readDocument(codec, json, 0, json.length);
  }
}
