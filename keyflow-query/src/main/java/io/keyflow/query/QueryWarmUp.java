package io.keyflow.query;

import io.keyflow.query.backend.LeaseTerm;
import io.keyflow.query.backend.QueryBackend;
import io.keyflow.query.backend.WitnessedLease;
import io.keyflow.query.witness.ClockResponder;
import io.keyflow.query.witness.ConfirmerFactory;
import io.keyflow.routing.BootId;
import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.config.NodeConfig;
import io.keyflow.runtime.process.SystemClock;
import io.keyflow.runtime.security.NodeSecurity;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads and compiles the code that answers queries, from the TLS handshake to the views, before
 * clients arrive. A worker that joins gets its whole share of the queries at once.
 *
 * <p>It queries a second server in this process, which has its own meters, listens on the loopback
 * interface and is not advertised. So the node's own ports never answer from the warm-up's state.
 *
 * <p>Thread ownership: the thread that calls {@link #runQueries}.
 */
public final class QueryWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(QueryWarmUp.class);
  private static final int MAX_PIPELINE_LENGTH = 4;
  private static final int PIPELINES_PER_CONNECTION = 200;

  /** Limits the rate to about 10,000 queries/s, because other workers may share the machine. */
  private static final long PIPELINE_INTERVAL_NANOS = 150_000;

  /** Keeps a job's further views, which may be expensive, to a small part of the queries. */
  private static final int PIPELINES_PER_FURTHER_VIEW = 8;

  private static final String LOOPBACK_HOST = InetAddress.getLoopbackAddress().getHostAddress();
  private static final Clock CLOCK = new SystemClock();

  /** The warm-up's client and witness act as other machines, so that their code is compiled. */
  private static final long OTHER_BOOT_ID = BootId.LOCAL + 1;

  private final QueryBackend backend;
  private final Supplier<List<String>> keySamples;
  private final List<String> viewNames;
  private int pipelineCount;
  private int queryCount;

  private QueryWarmUp(QueryBackend backend, Supplier<List<String>> keySamples) {
    this.backend = backend;
    this.keySamples = keySamples;
    viewNames = new ArrayList<>(backend.getViewNames());
  }

  /**
   * Queries {@code backend} while it is ready. A view is omitted after its first error.
   *
   * @param keySamples returns keys that have state, if any are known yet
   */
  public static void runQueries(
      QueryConfig config,
      NodeConfig node,
      NodeSecurity security,
      QueryBackend backend,
      Supplier<List<String>> keySamples) {
    String token = UUID.randomUUID().toString();
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    var warmUp = new QueryWarmUp(backend, keySamples);
    try (var witness =
            ClockResponder.start(new InetSocketAddress(LOOPBACK_HOST, 0), CLOCK, OTHER_BOOT_ID);
        var server =
            QueryServer.startOnLoopback(
                config,
                node,
                security.withOnlyToken(token),
                registry,
                backend,
                new ConfirmerFactory(createLease(witness), node, LOOPBACK_HOST, registry))) {
      while (warmUp.canContinue()) {
        try (var connection = new WarmUpConnection(server.getRespAddress(), security)) {
          warmUp.sendQueries(connection, token);
        }
      }
      LOG.info("The warm-up ran {} queries", warmUp.queryCount);
    } catch (IOException e) {
      LOG.warn(
          "The warm-up of queries failed, so the first queries will be slower: {}", e.toString());
    } finally {
      registry.close();
    }
  }

  private static WitnessedLease createLease(ClockResponder witness) {
    return new WitnessedLease(
        CLOCK,
        () -> new LeaseTerm(CLOCK.getElapsedNanos(), Long.MAX_VALUE),
        List.of(new Endpoint(LOOPBACK_HOST, witness.getPort())),
        () -> {});
  }

  private boolean canContinue() {
    return backend.isReady() && !viewNames.isEmpty();
  }

  /** Sends what a Java client sends, and the reads of a Redis client. */
  private void sendQueries(WarmUpConnection connection, String token) throws IOException {
    connection.addCommand("HELLO", "3", "AUTH", "default", token);
    connection.addCommand(List.of("KF.WITNESS"), OTHER_BOOT_ID, System.nanoTime());
    connection.addCommand("KF.LOCATIONS");
    connection.addCommand("KF.WATCH");
    var _ = connection.executeCommands();
    var table = backend.getLocationTable();
    String clusterId = table == null ? "" : table.getClusterId();
    for (int index = 0; index < PIPELINES_PER_CONNECTION && canContinue(); index++) {
      pipelineCount++;
      boolean usesFurtherView = pipelineCount % PIPELINES_PER_FURTHER_VIEW == 0;
      String viewName =
          viewNames.get(
              usesFurtherView ? pipelineCount / PIPELINES_PER_FURTHER_VIEW % viewNames.size() : 0);
      for (int position = 0; position <= index % MAX_PIPELINE_LENGTH; position++) {
        if (position == 1) {
          connection.addCommand("HGET", takeKey(), viewName);
        } else {
          connection.addCommand(
              List.of("KF.GET", takeKey(), viewName, clusterId), System.nanoTime());
        }
      }
      if (!connection.executeCommands()) {
        viewNames.remove(viewName);
      }
      LockSupport.parkNanos(PIPELINE_INTERVAL_NANOS);
    }
  }

  /** Returns each sample in turn, and then a key that is likely to have no state. */
  private String takeKey() {
    List<String> keys = keySamples.get();
    int index = queryCount++ % (keys.size() + 1);
    return index < keys.size() ? keys.get(index) : "warm-up-" + queryCount;
  }
}
