package io.keyflow.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.routing.Endpoint;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import tools.jackson.core.io.JsonStringEncoder;

/** An HTTP response. Immutable, provided that the body array is not modified. */
public final class ApiResponse {
  private final int status;
  private final Map<String, String> headers;
  private final byte[] body;

  private ApiResponse(int status, Map<String, String> headers, byte[] body) {
    this.status = status;
    this.headers = headers;
    this.body = body;
  }

  public static ApiResponse of(int status, String contentType, byte[] body) {
    return new ApiResponse(status, Map.of("Content-Type", contentType), body);
  }

  public static ApiResponse ofJson(int status, byte[] json) {
    return of(status, "application/json", json);
  }

  /** Returns {@code {"error": message}}. Status 503 also gets a {@code Retry-After} header. */
  public static ApiResponse ofError(int status, String message) {
    ApiResponse response = ofJson(status, encodeError(message));
    return status == 503 ? response.withHeader("Retry-After", "1") : response;
  }

  public static byte[] encodeError(String message) {
    var json = new StringBuilder("{\"error\":\"");
    JsonStringEncoder.getInstance().quoteAsString(message, json);
    return json.append("\"}").toString().getBytes(UTF_8);
  }

  public static ApiResponse ofRedirect(String scheme, Endpoint httpAddress, String target) {
    return ofError(307, "Repeat the request at " + httpAddress + ", or use curl -L.")
        .withHeader("Location", scheme + "://" + httpAddress + target);
  }

  /** Returns a copy in which the header {@code name} has {@code value}. */
  public ApiResponse withHeader(String name, String value) {
    var newHeaders = new LinkedHashMap<>(headers);
    newHeaders.put(name, value);
    return new ApiResponse(status, Collections.unmodifiableMap(newHeaders), body);
  }

  public int getStatus() {
    return status;
  }

  public Map<String, String> getHeaders() {
    return headers;
  }

  public byte[] getBody() {
    return body;
  }
}
