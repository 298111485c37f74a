package io.keyflow.http;

import io.keyflow.runtime.security.Permission;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.util.Collection;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which HTTP requests are served. Each check returns the refusal, or null to proceed.
 *
 * <p>Without TLS and tokens, any page open in a browser on the node's machine can reach the port.
 * The origin check stops its direct requests, and the host check stops DNS rebinding. Immutable.
 */
public final class AccessPolicy {
  private static final String BEARER_PREFIX = "Bearer ";

  private final boolean secure;
  private final Function<String, Permission> authenticator;
  private final Set<String> corsOrigins;
  private final Predicate<String> isClusterOrigin;
  private final Set<String> allowedHosts = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  /**
   * Creates a policy.
   *
   * @param secure whether the listener uses TLS and tokens
   * @param authenticator maps a token, or an empty string, to its permission
   * @param isClusterOrigin selects the origins of the cluster's own pages, which may read too
   */
  public AccessPolicy(
      boolean secure,
      Function<String, Permission> authenticator,
      Collection<String> corsOrigins,
      Predicate<String> isClusterOrigin,
      Collection<String> allowedHosts) {
    this.secure = secure;
    this.authenticator = authenticator;
    this.corsOrigins = Set.copyOf(corsOrigins);
    this.isClusterOrigin = isClusterOrigin;
    this.allowedHosts.addAll(allowedHosts);
    this.allowedHosts.add("localhost");
  }

  public String getScheme() {
    return secure ? "https" : "http";
  }

  /**
   * Checks the host, the origin and the token of a request.
   *
   * @param corsEnabled whether the configured origins may use the requested path
   */
  public @Nullable ApiResponse checkRequest(
      HttpHeaders headers, Permission required, boolean corsEnabled) {
    return checkRequest(headers, required, corsEnabled, /* routeListsOrigin= */ false);
  }

  @Nullable ApiResponse checkRequest(
      HttpHeaders headers, Permission required, boolean corsEnabled, boolean routeListsOrigin) {
    String host = headers.get(HttpHeaderNames.HOST, "localhost");
    if (!secure && !isAllowedHost(host)) {
      return ApiResponse.ofError(
          403,
          "Host %s is not a name of this node. Add it to query.allowed-hosts.".formatted(host));
    }
    if (isCrossOrigin(headers, host, required)
        && !routeListsOrigin
        && !(corsEnabled && getAllowedOrigin(headers) != null)) {
      return ApiResponse.ofError(
          403,
          corsEnabled
              ? "The request's origin is not listed in query.cors-origins."
              : "This path is not available to pages from another origin.");
    }
    return checkToken(headers, required);
  }

  /** Returns the value of {@code Access-Control-Allow-Origin} for a request, if it gets one. */
  public @Nullable String getAllowedOrigin(HttpHeaders headers) {
    if (corsOrigins.contains("*")) {
      return "*";
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    return origin != null && (corsOrigins.contains(origin) || isClusterOrigin.test(origin))
        ? origin
        : null;
  }

  private boolean isCrossOrigin(HttpHeaders headers, String host, Permission required) {
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null) {
      return !origin.equalsIgnoreCase(getScheme() + "://" + host);
    }
    // Browsers omit Origin for images, scripts and links. A link may open a page that only reads.
    String site = headers.get("sec-fetch-site", "none");
    return !site.equals("none")
        && !site.equals("same-origin")
        && (required == Permission.ADMIN || !headers.contains("sec-fetch-dest", "document", false));
  }

  /** Returns what the token of a request permits. */
  public Permission getPermission(HttpHeaders headers) {
    return authenticator.apply(getToken(headers));
  }

  /** Returns the token of a request, or empty text. */
  public static String getToken(HttpHeaders headers) {
    String authorization = headers.get(HttpHeaderNames.AUTHORIZATION, "");
    boolean hasToken =
        authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length());
    return hasToken ? authorization.substring(BEARER_PREFIX.length()).strip() : "";
  }

  private @Nullable ApiResponse checkToken(HttpHeaders headers, Permission required) {
    Permission granted = getPermission(headers);
    if (granted.includes(required)) {
      return null;
    }
    String message =
        "This path requires the header \"Authorization: Bearer TOKEN\" with a valid %s token."
            .formatted(required.name().toLowerCase(Locale.ROOT));
    return granted == Permission.NONE
        ? ApiResponse.ofError(401, message).withHeader("WWW-Authenticate", "Bearer")
        : ApiResponse.ofError(403, message);
  }

  private boolean isAllowedHost(String hostAndPort) {
    int portIndex = hostAndPort.lastIndexOf(':');
    String host =
        portIndex > hostAndPort.lastIndexOf(']')
            ? hostAndPort.substring(0, portIndex)
            : hostAndPort;
    return NetUtil.isValidIpV4Address(host)
        || allowedHosts.contains(host)
        || NetUtil.isValidIpV6Address(host);
  }
}
