package io.keyflow.coordinator.dashboard;

import static java.util.Objects.requireNonNull;

import io.keyflow.http.ApiResponse;
import io.keyflow.http.HttpRoute;
import io.keyflow.runtime.security.Permission;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves the dashboard's files. They hold no data, so they need no token. */
public final class Dashboard {
  /** Connections may go to any host because the page reads from the leader and from workers. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src data:; connect-src *; frame-ancestors 'none'";

  private Dashboard() {}

  public static List<HttpRoute> createRoutes() {
    var routes = new ArrayList<HttpRoute>();
    routes.add(createFileRoute("/", "index.html", "text/html"));
    routes.add(createFileRoute("/dashboard/style.css", "style.css", "text/css"));
    for (String script :
        List.of(
            "main.js",
            "api.js",
            "chart.js",
            "format.js",
            "graph.js",
            "history.js",
            "hot-keys.js",
            "incidents.js",
            "lookup.js",
            "overview.js",
            "panels.js",
            "status.js",
            "subscribe.js",
            "table.js",
            "workers.js")) {
      routes.add(createFileRoute("/dashboard/" + script, script, "text/javascript"));
    }
    return routes;
  }

  private static HttpRoute createFileRoute(String path, String resourceName, String mediaType) {
    try (InputStream resource =
        requireNonNull(Dashboard.class.getResourceAsStream(resourceName), resourceName)) {
      ApiResponse response =
          ApiResponse.of(200, mediaType + "; charset=utf-8", resource.readAllBytes())
              .withHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY);
      return HttpRoute.get(path, Permission.NONE, _ -> CompletableFuture.completedFuture(response));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
