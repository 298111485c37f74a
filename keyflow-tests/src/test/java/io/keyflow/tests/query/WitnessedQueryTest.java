package io.keyflow.tests.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.keyflow.client.KeyflowClient;
import io.keyflow.client.QueryTimeoutException;
import io.keyflow.client.StateView;
import io.keyflow.query.FakeNode;
import io.keyflow.query.RawConnection;
import io.keyflow.query.backend.LeaseTerm;
import io.keyflow.query.backend.WitnessedLease;
import io.keyflow.query.witness.ClockResponder;
import io.keyflow.routing.BootId;
import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.process.SystemClock;
import io.keyflow.runtime.security.NodeSecurity;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Invariant L11 over real sockets. The worker and its coordinator have two loopback addresses. */
@EnabledOnOs(OS.LINUX)
class WitnessedQueryTest {
  private static final Duration LEASE_DURATION = Duration.ofMillis(350);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String COORDINATOR_HOST = "127.0.0.1";
  private static final String OTHER_HOST = "127.0.0.2";
  private static final String VALUE = "{\"key_length\":3}";

  private final StoppableClock clock = new StoppableClock();
  private ClockResponder coordinator;
  private FakeNode worker;

  @AfterEach
  void stopNodes() {
    worker.close();
    coordinator.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"epoll", "nio"})
  void refusesRespAndHttpQueriesAfterAPauseOutlastedTheLease(String socketApi) throws Exception {
    startNodes(OTHER_HOST, Map.of("socket-api", socketApi));
    try (var connection = new RawConnection(worker.getAddress().getRespEndpoint())) {
      waitUntilWitnessConfirms(connection);
      await().atMost(TIMEOUT).until(() -> readOverHttp().contains(VALUE));

      pauseBeyondLease();

      assertThat(connection.executeCommand("GET", "key")).startsWith("-TRYAGAIN");
      assertThat(readOverHttp()).startsWith("HTTP/1.1 503");
      assertThat(connection.executeCommand("PING")).isEqualTo("+PONG");
    }
  }

  @Test
  void pushesNothingAndRefusesManyKeysAfterAPauseOutlastedTheLease() throws Exception {
    startNodes(OTHER_HOST, Map.of());
    try (var connection = new RawConnection(worker.getAddress().getRespEndpoint())) {
      waitUntilWitnessConfirms(connection);
      await()
          .atMost(TIMEOUT)
          .until(() -> connection.executeCommand("EXISTS", "{t}1", "{t}2").equals(":2"));
      connection.executeCommand("SSUBSCRIBE", "key");
      assertThat(connection.readReply()).contains(VALUE);

      pauseBeyondLease();
      long refusedCount = getConfirmationCount("refused");
      worker.changeAllKeys();
      await().atMost(TIMEOUT).until(() -> getConfirmationCount("refused") > refusedCount + 1);

      assertThat(connection.executeCommand("SUNSUBSCRIBE")).startsWith("*[sunsubscribe");
      assertThat(connection.executeCommand("MGET", "{t}1", "{t}2")).startsWith("-TRYAGAIN");
      assertThat(connection.executeCommand("EXISTS", "{t}1", "{t}2")).startsWith("-TRYAGAIN");
    }
  }

  @Test
  void answersALongPipelineInOrder() throws Exception {
    startNodes(OTHER_HOST, Map.of("max-queue-delay", "1m"));
    try (var connection = new RawConnection(worker.getAddress().getRespEndpoint())) {
      int maxKeyLength = 300;
      for (int length = 1; length <= maxKeyLength; length++) {
        connection.sendBytes(RawConnection.encodeCommand("GET", "k".repeat(length)) + "PING\r\n");
      }
      connection.shutDownOutput();

      for (int length = 1; length <= maxKeyLength; length++) {
        assertThat(connection.readReply()).contains("{\"key_length\":" + length + "}");
        assertThat(connection.readReply()).isEqualTo("+PONG");
      }
    }
  }

  @Test
  void javaClientIsItsOwnWitness() throws Exception {
    startNodes(OTHER_HOST, Map.of("thread-count", "1"));
    try (var connection = new RawConnection(worker.getAddress().getRespEndpoint());
        var client = KeyflowClient.builder(worker.getAddress().toString()).build()) {
      waitUntilWitnessConfirms(connection);
      coordinator.close();
      StateView<String> view = client.getRawView("length");
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                long waitCount = getConfirmationCount("heartbeat");
                assertThat(view.get("key", TIMEOUT).getValue()).contains(VALUE);
                assertThat(getConfirmationCount("heartbeat")).isEqualTo(waitCount);
              });

      pauseBeyondLease();

      assertThatThrownBy(() -> view.get("key", Duration.ofSeconds(1)))
          .isInstanceOf(QueryTimeoutException.class);
    }
  }

  @Test
  void workerBesideItsCoordinatorAsksNoWitness() throws Exception {
    startNodes(COORDINATOR_HOST, Map.of());
    pauseBeyondLease();

    await().atMost(TIMEOUT).until(() -> readOverHttp().contains(VALUE));

    assertThat(getConfirmationCount("witness")).isZero();
  }

  @Test
  void survivesMalformedClockMessages() throws Exception {
    startNodes(OTHER_HOST, Map.of());
    try (var connection = new RawConnection(worker.getAddress().getRespEndpoint());
        var socket = new DatagramSocket()) {
      socket.connect(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), coordinator.getPort()));
      for (int size : new int[] {0, 1, 40, 41, 1_400}) {
        socket.send(new DatagramPacket(new byte[size], size));
      }

      assertThat(connection.executeCommand("KF.WITNESS", "1", "2")).contains("8 bytes each");
      waitUntilWitnessConfirms(connection);
    }
  }

  private void startNodes(String workerHost, Map<String, String> settings) throws IOException {
    coordinator =
        ClockResponder.start(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            new SystemClock(),
            BootId.LOCAL);
    var lease =
        new WitnessedLease(
            clock,
            clock::getTerm,
            List.of(new Endpoint(COORDINATOR_HOST, coordinator.getPort())),
            () -> {});
    worker = new FakeNode(workerHost, lease, settings, NodeSecurity.DISABLED);
  }

  private void waitUntilWitnessConfirms(RawConnection connection) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                connection.executeCommand("GET", "key").contains(VALUE)
                    && getConfirmationCount("witness") > 0);
  }

  private long getConfirmationCount(String result) {
    return worker.getCount("keyflow.query.lease.confirmations", "result", result);
  }

  private String readOverHttp() throws IOException {
    try (var connection = new RawConnection(worker.getAddress().getHttpEndpoint())) {
      return connection.executeHttp("GET /v1/state/length/key", "Host: localhost");
    }
  }

  /** No heartbeat is granted afterwards, but the lease seems to have all its time left. */
  private void pauseBeyondLease() throws InterruptedException {
    clock.stopNanos = System.nanoTime();
    Thread.sleep(LEASE_DURATION);
  }

  /** Stops for one lease duration at {@code stopNanos}. Until then, the lease is always new. */
  private static final class StoppableClock implements Clock {
    volatile long stopNanos = Long.MAX_VALUE;

    LeaseTerm getTerm() {
      long requestNanos = Math.min(System.nanoTime(), stopNanos);
      return new LeaseTerm(requestNanos, requestNanos + LEASE_DURATION.toNanos());
    }

    @Override
    public long getElapsedNanos() {
      long nowNanos = System.nanoTime();
      return Math.clamp(stopNanos, nowNanos - LEASE_DURATION.toNanos(), nowNanos);
    }

    @Override
    public long getWallMillis() {
      return System.currentTimeMillis();
    }
  }
}
