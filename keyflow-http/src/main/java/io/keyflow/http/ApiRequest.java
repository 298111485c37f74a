package io.keyflow.http;

import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.security.Permission;
import java.util.Map;
import java.util.Objects;

/**
 * An authorized HTTP request. Immutable.
 *
 * @param scheme {@code http} or {@code https}
 * @param target the path and query string, still percent-encoded
 * @param pathParameters the decoded segments that the route's template names
 * @param queryParameters the first decoded value of each parameter
 * @param headers the headers by lower-case name, without credentials
 * @param permission what the request's token allows
 */
public record ApiRequest(
    String scheme,
    String target,
    Map<String, String> pathParameters,
    Map<String, String> queryParameters,
    Map<String, String> headers,
    String body,
    Permission permission) {

  /** Returns the segment that matched {@code {name}} in the route's template. */
  public String getPathParameter(String name) {
    return Objects.requireNonNull(
        pathParameters.get(name), () -> "The route has no path parameter " + name);
  }

  /** Returns a 307 response that repeats this request on the node at {@code httpAddress}. */
  public ApiResponse redirectTo(Endpoint httpAddress) {
    return ApiResponse.ofRedirect(scheme, httpAddress, target);
  }
}
