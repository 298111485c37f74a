package io.keyflow.tests.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import io.keyflow.cli.admin.AdminClient;
import io.keyflow.cli.admin.ClusterAccess;
import io.keyflow.protocol.NodeAddress;
import io.lettuce.core.RedisURI;
import io.lettuce.core.SslOptions;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.SlotHash;
import io.lettuce.core.cluster.models.partitions.RedisClusterNode;
import io.lettuce.core.cluster.pubsub.RedisClusterPubSubAdapter;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.springframework.data.redis.connection.RedisClusterConfiguration;
import org.springframework.data.redis.connection.lettuce.LettuceClientConfiguration;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.data.redis.core.StringRedisTemplate;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;

/** A stock Redis Cluster client with timeouts that suit a busy test machine. */
public record StockClient(String name, Map<Operation, KeyReader> readers, Runnable closeAction)
    implements AutoCloseable {
  /** What a test can do with one key. */
  public enum Operation {
    GET,
    /** Returns the key's envelope from a read of several keys. */
    MGET,
    /** Returns 0 or 1. */
    EXISTS,
    /** Subscribes to the key, and returns its latest push. */
    SSUBSCRIBE
  }

  public interface KeyReader {
    String readKey(String key) throws IOException;
  }

  public KeyReader reader() {
    return readers.get(Operation.GET);
  }

  public static StockClient startLettuce(ClusterAccess access) {
    NodeAddress seed = access.coordinators().getFirst();
    var uri = RedisURI.Builder.redis(seed.host(), seed.port()).withTimeout(Duration.ofSeconds(2));
    access.readToken().ifPresent(token -> uri.withSsl(true).withPassword(token.toCharArray()));
    var client = RedisClusterClient.create(uri.build());
    client.setOptions(createLettuceOptions(access));
    var commands = waitUntilConnected(client::connect).sync();
    return new StockClient(
        "Lettuce",
        Map.of(
            Operation.GET,
            commands::get,
            Operation.MGET,
            key -> commands.mget("absent", key).get(1).getValue(),
            Operation.EXISTS,
            key -> commands.exists(key).toString(),
            Operation.SSUBSCRIBE,
            createLettuceSubscriber(client)),
        client::shutdown);
  }

  public static StockClient startSpringDataRedis(ClusterAccess access) {
    var cluster =
        new RedisClusterConfiguration(List.of(access.coordinators().getFirst().toString()));
    var client =
        LettuceClientConfiguration.builder()
            .commandTimeout(Duration.ofSeconds(2))
            .clientOptions(createLettuceOptions(access));
    access.readToken().ifPresent(cluster::setPassword);
    access.caFile().ifPresent(_ -> client.useSsl());
    var connections = new LettuceConnectionFactory(cluster, client.build());
    connections.start();
    var template = new StringRedisTemplate(connections);
    return new StockClient(
        "Spring Data Redis",
        Map.of(
            Operation.GET, template.opsForValue()::get,
            Operation.MGET, key -> template.opsForValue().multiGet(List.of("absent", key)).get(1),
            Operation.EXISTS, key -> template.hasKey(key) ? "1" : "0"),
        connections::destroy);
  }

  @SuppressWarnings("deprecation") // SslOptions of Jedis cannot read a PEM file.
  public static StockClient startJedis(ClusterAccess access) {
    NodeAddress seed = access.coordinators().getFirst();
    var config = DefaultJedisClientConfig.builder().timeoutMillis(1_000);
    access.readToken().ifPresent(config::password);
    access
        .caFile()
        .map(AdminClient::createSslContext)
        .ifPresent(context -> config.ssl(true).sslSocketFactory(context.getSocketFactory()));
    var client =
        redis.clients.jedis.RedisClusterClient.builder()
            .nodes(Set.of(new HostAndPort(seed.host(), seed.port())))
            .clientConfig(config.build())
            .build();
    return new StockClient(
        "Jedis",
        Map.of(
            Operation.GET,
            client::get,
            Operation.MGET,
            key -> client.mget("{" + key + "}absent", key).get(1),
            Operation.EXISTS,
            key -> client.exists(key) ? "1" : "0"),
        client::close);
  }

  public static StockClient startIoredis(ClusterAccess access) throws IOException {
    return startScript("ioredis", "node", "node/ioredis-client.js", access);
  }

  /** The variable {@code PYTHON} may name an interpreter that has redis-py. */
  public static StockClient startRedisPy(ClusterAccess access) throws IOException {
    return startScript(
        "redis-py",
        System.getenv().getOrDefault("PYTHON", "python3"),
        "python/redis_py_client.py",
        access);
  }

  public static StockClient startRedisCli(ClusterAccess access) {
    NodeAddress seed = access.coordinators().getFirst();
    KeyReader reader =
        key -> {
          var builder =
              new ProcessBuilder(
                  "timeout",
                  "2",
                  "redis-cli",
                  "-c",
                  "-h",
                  seed.host(),
                  "-p",
                  Integer.toString(seed.port()));
          access
              .caFile()
              .ifPresent(
                  file -> builder.command().addAll(List.of("--tls", "--cacert", file.toString())));
          access.readToken().ifPresent(token -> builder.environment().put("REDISCLI_AUTH", token));
          builder.command().addAll(List.of("GET", key));
          Process process = builder.redirectErrorStream(true).start();
          return new String(process.getInputStream().readAllBytes(), UTF_8);
        };
    return new StockClient("redis-cli", Map.of(Operation.GET, reader), () -> {});
  }

  @Override
  public void close() {
    closeAction.run();
  }

  /** Subscribes again whenever the client's table names another owner. */
  private static KeyReader createLettuceSubscriber(RedisClusterClient client) {
    var subscriber = waitUntilConnected(client::connectPubSub);
    Map<String, String> pushesByKey = new ConcurrentHashMap<>();
    Map<String, String> ownerIdsByKey = new ConcurrentHashMap<>();
    subscriber.setNodeMessagePropagation(true);
    subscriber.addListener(
        new RedisClusterPubSubAdapter<>() {
          @Override
          public void smessage(RedisClusterNode node, String key, String envelope) {
            pushesByKey.put(key, envelope);
          }
        });
    return key -> {
      String ownerId = client.getPartitions().getMasterBySlot(SlotHash.getSlot(key)).getNodeId();
      if (!ownerId.equals(ownerIdsByKey.get(key))) {
        subscriber.getConnection(ownerId).sync().ssubscribe(key);
        ownerIdsByKey.put(key, ownerId);
      }
      return pushesByKey.get(key);
    };
  }

  private static ClusterClientOptions createLettuceOptions(ClusterAccess access) {
    var sslOptions = SslOptions.builder();
    access.caFile().ifPresent(file -> sslOptions.trustManager(file.toFile()));
    var refresh =
        ClusterTopologyRefreshOptions.builder()
            .dynamicRefreshSources(false)
            .enablePeriodicRefresh(Duration.ofSeconds(2))
            .build();
    return ClusterClientOptions.builder()
        .topologyRefreshOptions(refresh)
        .sslOptions(sslOptions.build())
        .build();
  }

  /** The timeout also limits the first handshake, during which Lettuce loads its classes. */
  private static <T> T waitUntilConnected(Callable<T> connector) {
    return await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(connector, Objects::nonNull);
  }

  /** Starts a script that answers each line {@code OPERATION key} with one line. */
  private static StockClient startScript(
      String name, String interpreter, String script, ClusterAccess access) throws IOException {
    NodeAddress seed = access.coordinators().getFirst();
    Path file = Path.of(System.getProperty("keyflow.repository"), "keyflow-tests/src/test", script);
    var builder =
        new ProcessBuilder(
            interpreter, file.toString(), seed.host(), Integer.toString(seed.port()));
    access.caFile().ifPresent(caFile -> builder.environment().put("CA_FILE", caFile.toString()));
    access.readToken().ifPresent(token -> builder.environment().put("TOKEN", token));
    Process process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    BufferedWriter commands = process.outputWriter(UTF_8);
    BufferedReader replies = process.inputReader(UTF_8);
    Map<Operation, KeyReader> readers = new EnumMap<>(Operation.class);
    for (Operation operation : Operation.values()) {
      readers.put(
          operation,
          key -> {
            commands.write(operation + " " + key + "\n");
            commands.flush();
            return replies.readLine();
          });
    }
    return new StockClient(name, readers, process::destroyForcibly);
  }
}
