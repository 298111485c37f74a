package io.keyflow.http;

import io.netty.handler.codec.http.FullHttpRequest;
import java.util.Iterator;
import java.util.Map;

/** Estimates the heap that a parsed request holds, which can be many times its size on the wire. */
final class RequestSizes {
  /** The objects of one header or query parameter, without its text. */
  static final int BYTES_PER_FIELD = 160;

  private static final int BYTES_PER_REQUEST = 1_024;

  private RequestSizes() {}

  static long estimateBytes(FullHttpRequest request) {
    return BYTES_PER_REQUEST
        + estimateFieldBytes(request.headers().iteratorCharSequence())
        + estimateFieldBytes(request.trailingHeaders().iteratorCharSequence())
        + request.method().name().length()
        + request.uri().length()
        + request.content().capacity();
  }

  static long estimateBytes(ApiRequest request) {
    return BYTES_PER_REQUEST
        + estimateFieldBytes(request.headers().entrySet().iterator())
        + estimateFieldBytes(request.pathParameters().entrySet().iterator())
        + estimateFieldBytes(request.queryParameters().entrySet().iterator())
        + request.target().length()
        + (long) Character.BYTES * request.body().length();
  }

  private static <T extends CharSequence> long estimateFieldBytes(
      Iterator<Map.Entry<T, T>> fields) {
    long sizeBytes = 0;
    while (fields.hasNext()) {
      Map.Entry<T, T> field = fields.next();
      sizeBytes += BYTES_PER_FIELD + field.getKey().length() + field.getValue().length();
    }
    return sizeBytes;
  }
}
