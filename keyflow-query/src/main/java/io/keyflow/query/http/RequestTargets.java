package io.keyflow.query.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.Charset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the target of a request line. */
final class RequestTargets {
  private static final Pattern ABSOLUTE_PREFIX =
      Pattern.compile("(?i)https?://([!-~&&[^/?#@]]+)(?:/|(?=[?])|$)");

  private RequestTargets() {}

  /** Moves the authority of an absolute target to the Host header (RFC 9112, 3.2.2). */
  static void convertToOriginForm(HttpRequest request) {
    if (request.uri().startsWith("/")) {
      return;
    }
    Matcher prefix = ABSOLUTE_PREFIX.matcher(request.uri());
    if (prefix.lookingAt()) {
      request.headers().set(HttpHeaderNames.HOST, prefix.group(1));
      request.setUri("/" + request.uri().substring(prefix.end()));
    }
  }

  /** Returns a decoder that separates parameters only at ampersands. */
  static QueryStringDecoder createDecoder(HttpRequest request, Charset charset) {
    return QueryStringDecoder.builder()
        .charset(charset)
        .semicolonIsNormalChar(true)
        .build(request.uri());
  }
}
