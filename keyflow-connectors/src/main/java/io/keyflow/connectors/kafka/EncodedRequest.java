package io.keyflow.connectors.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.common.network.ByteBufferSend;
import org.apache.kafka.common.network.Send;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;

/** A request with its size prefix. It can be sent again once its response has arrived. */
record EncodedRequest(ApiKeys apiKey, short version, ByteBuffer content) {
  /** After the size, the API key and the version. */
  private static final int CORRELATION_ID_INDEX = 8;

  static EncodedRequest encodeRequest(AbstractRequest request, String clientId) {
    ByteBuffer message =
        request.serializeWithHeader(
            new RequestHeader(request.apiKey(), request.version(), clientId, 0));
    ByteBuffer content = ByteBuffer.allocate(Integer.BYTES + message.remaining());
    return new EncodedRequest(
        request.apiKey(),
        request.version(),
        content.putInt(message.remaining()).put(message).flip());
  }

  Send createSend(int correlationId) {
    return new ByteBufferSend(content.rewind().putInt(CORRELATION_ID_INDEX, correlationId));
  }
}
