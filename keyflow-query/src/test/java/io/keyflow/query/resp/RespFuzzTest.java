package io.keyflow.query.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.keyflow.query.RawConnection;
import io.keyflow.query.backend.BackendReader;
import io.keyflow.query.backend.QueryBackend;
import io.keyflow.query.execution.ConnectionScheduler;
import io.keyflow.query.execution.LocationService;
import io.keyflow.query.execution.QueryExecutor;
import io.keyflow.query.execution.QueryMetrics;
import io.keyflow.query.execution.ReadLimits;
import io.keyflow.query.execution.ReadPool;
import io.keyflow.query.execution.SlowViewDetector;
import io.keyflow.query.subscription.SubscriptionBudget;
import io.keyflow.query.subscription.SubscriptionRegistry;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.WorkerLocation;
import io.keyflow.runtime.security.Permission;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class RespFuzzTest {
  private static final Endpoint ADDRESS = new Endpoint("localhost", 7_000);
  private static final QueryMetrics METRICS = new QueryMetrics(new SimpleMeterRegistry());

  private static final ReadLimits LIMITS =
      new ReadLimits(1, 1 << 20, 1 << 20, Duration.ofDays(1), Duration.ofDays(1));

  static Stream<byte[]> createSeeds() {
    return Stream.of(
            RawConnection.encodeCommand("HGET", "k\"\n", "view") + "GET {a}b\r\n\r\nPING x\n",
            "HELLO 3 AUTH default token SETNAME name\nKF.WATCH\nKF.GET k view cluster\nKF.LOCATIONS\n",
            "CLUSTER SLOTS\nCLUSTER KEYSLOT k\nCOMMAND\nINFO\nSELECT 0\nQUIT\nPING\n",
            "*0\r\n*2\r\n$4\r\nECHO\r\n$0\r\n\r\n*1\r\n$2147483648\r\n")
        .map(seed -> seed.getBytes(ISO_8859_1));
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "60s")
  void repliesDoNotDependOnPacketBoundaries(byte[] input) {
    assertThat(collectReplies(input, 1)).isEqualTo(collectReplies(input, input.length));
  }

  /** Returns the replies without the connection ID. Fails if the handler throws an exception. */
  static String collectReplies(byte[] input, int packetSize) {
    var channel = new EmbeddedChannel();
    var backend = new SingleWorkerBackend();
    var locations = new LocationService(backend, ADDRESS, METRICS);
    var detector = new SlowViewDetector(backend.getViewNames(), new SimpleMeterRegistry());
    IntFunction<QueryExecutor> executorFactory =
        maxBytes ->
            new QueryExecutor(
                backend, locations, detector, LIMITS.maxQueueDelay(), METRICS, maxBytes);
    // EmbeddedChannel supports only one thread. With this size limit, no read is recorded as slow.
    var scheduler =
        new ConnectionScheduler(
            channel.eventLoop(),
            () -> executorFactory.apply(LIMITS.maxReadBytes()),
            new ReadPool(LIMITS, detector, METRICS, executorFactory),
            null);
    var subscriptions =
        new SubscriptionRegistry(
            backend,
            locations,
            scheduler,
            new SubscriptionBudget(1 << 20, new SimpleMeterRegistry()),
            channel.eventLoop());
    new RespService(
            scheduler,
            locations,
            subscriptions,
            _ -> Permission.READ,
            backend::listJobRecords,
            channel.eventLoop())
        .addConnection(channel, Duration.ofDays(1));
    for (int offset = 0; offset < input.length && channel.isOpen(); offset += packetSize) {
      channel.writeInbound(Unpooled.buffer().writeBytes(input, offset, packetSize));
      while (channel.hasPendingTasks()) {
        channel.runPendingTasks();
      }
    }
    var replies = new StringBuilder();
    for (ByteBuf reply = channel.readOutbound(); reply != null; reply = channel.readOutbound()) {
      replies.append(reply.toString(ISO_8859_1));
      reply.release();
    }
    if (!channel.isOpen()) {
      assertThat(replies)
          .containsPattern("(\\+OK|-ERR Protocol error: .*|-ERR This is the RESP port.*)\r\n\\z");
    }
    channel.finishAndReleaseAll();
    return replies.toString().replaceAll(":\\d+\r\n", ":0\r\n");
  }

  private static final class SingleWorkerBackend implements QueryBackend {
    private static final LocationTable TABLE =
        new LocationTable(
            "cluster",
            1,
            List.of(
                new WorkerLocation("worker", ADDRESS, ADDRESS, List.of(KeyGroupRange.ALL), true)));

    @Override
    public LocationTable getLocationTable() {
      return TABLE;
    }

    @Override
    public boolean isTableCurrent() {
      return true;
    }

    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public List<String> getViewNames() {
      return List.of("view");
    }

    @Override
    public BackendReader createReader() {
      return (_, _, _, _, result) -> {
        result.setAbsent(1, Long.MAX_VALUE, Long.MIN_VALUE);
        return true;
      };
    }
  }
}
