package io.keyflow.coordinator.savepoint;

/**
 * The body of {@code POST /v1/savepoints}.
 *
 * @param uri an empty location, as the leading coordinator resolves it
 * @param stop whether to suspend the job, so that it publishes no output after the savepoint
 */
public record SavepointRequest(String uri, boolean stop) {
  public SavepointRequest {
    if (uri == null || uri.isBlank()) {
      throw new IllegalArgumentException("uri is missing, expected the location of the savepoint");
    }
  }
}
