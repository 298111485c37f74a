package io.keyflow.api;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.function.KeySelector;
import java.util.function.BiConsumer;

/** How the events of {@code stream} become the keys and the payloads that a stage receives. */
record Partitioning<T>(
    EventStream<T> stream, KeySelector<T> keySelector, BiConsumer<T, ByteWriter> payloadEncoder) {

  void connectToStage(int stageIndex, int inputIndex) {
    for (StreamOrigin<?, T> origin : stream.getOrigins()) {
      origin.connectToStage(keySelector, payloadEncoder, stageIndex, inputIndex);
    }
  }
}
