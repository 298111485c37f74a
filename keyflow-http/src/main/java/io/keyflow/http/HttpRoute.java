package io.keyflow.http;

import io.keyflow.runtime.security.Permission;
import java.util.function.Predicate;

/**
 * Binds a method and a path to a handler. {@code query.cors-origins} does not apply to the routes
 * that a node adds.
 *
 * @param pathTemplate a path in which {@code {name}} matches one segment, such as {@code
 *     /v1/workers/{name}/drain}
 * @param allowsOrigin selects the other origins whose pages may call the route
 * @param maxBodyBytes the size of a body that the route needs. A node accepts the greatest of its
 *     routes
 */
public record HttpRoute(
    String method,
    String pathTemplate,
    Permission permission,
    HttpHandler handler,
    Predicate<String> allowsOrigin,
    int maxBodyBytes) {
  static final int DEFAULT_MAX_BODY_BYTES = 64 * 1024;

  /** Creates a route for GET and HEAD. */
  public static HttpRoute get(String pathTemplate, Permission permission, HttpHandler handler) {
    return new HttpRoute(
        "GET", pathTemplate, permission, handler, _ -> false, DEFAULT_MAX_BODY_BYTES);
  }

  /** Creates a route for POST. */
  public static HttpRoute post(String pathTemplate, Permission permission, HttpHandler handler) {
    return new HttpRoute(
        "POST", pathTemplate, permission, handler, _ -> false, DEFAULT_MAX_BODY_BYTES);
  }

  /**
   * Returns a copy that pages from {@code pageOrigins} may call, unless the route changes anything.
   */
  public HttpRoute allowReadsFrom(Predicate<String> pageOrigins) {
    return method.equals("GET")
        ? new HttpRoute(method, pathTemplate, permission, handler, pageOrigins, maxBodyBytes)
        : this;
  }

  public HttpRoute withMaxBodyBytes(int sizeBytes) {
    return new HttpRoute(method, pathTemplate, permission, handler, allowsOrigin, sizeBytes);
  }
}
