package io.keyflow.cli.init;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.cli.KeyflowCommand;
import io.keyflow.cli.local.PortAllocator;
import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.process.ProcessEnvironment;
import io.keyflow.runtime.security.NodeSecurity;
import io.keyflow.runtime.security.Permission;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.runtime.transport.Transport;
import io.keyflow.server.config.ConfigFile;
import io.keyflow.server.config.KeyflowConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Connects real transports with the files that {@code keyflow init} writes. */
class MutualTlsTest {
  private static final String HOST = "127.0.0.1";
  private static final String OTHER_HOST = "127.0.0.2";
  private static final int CLOSED = -1;

  @TempDir Path directory;
  @TempDir Path foreignDirectory;
  private final BlockingQueue<Integer> serverEvents = new LinkedBlockingQueue<>();

  private record RecordingHandler(BlockingQueue<Integer> events) implements ConnectionHandler {
    @Override
    public void onFrame(ByteBuf frame) {
      events.add(frame.readableBytes());
    }

    @Override
    public void onClosed(String cause) {
      events.add(CLOSED);
    }
  }

  @BeforeEach
  void initializeClusters() {
    runInit(directory);
    runInit(foreignDirectory);
  }

  @Test
  void deliversFramesInOrderAcrossACertificateRenewal() throws InterruptedException {
    NodeSecurity server = loadSecurity(directory, HOST);
    runInit(directory);
    Connection connection = connect(server, loadSecurity(directory, OTHER_HOST));
    int[] frameSizes = {1, 0, 3 << 20, 17};
    for (int size : frameSizes) {
      connection.send(Unpooled.wrappedBuffer(new byte[size]));
    }
    for (int size : frameSizes) {
      assertThat(serverEvents.poll(1, MINUTES)).isEqualTo(size);
    }
    connection.close();
    assertThat(serverEvents.poll(1, MINUTES)).isEqualTo(CLOSED);
  }

  @Test
  void refusesAClientCertificateOfAnotherAuthority() throws IOException, InterruptedException {
    Files.copy(
        directory.resolve("ca.pem"),
        foreignDirectory.resolve("hosts/" + HOST + "/ca.pem"),
        StandardCopyOption.REPLACE_EXISTING);
    assertNoDelivery(connect(loadSecurity(directory, HOST), loadSecurity(foreignDirectory, HOST)));
  }

  @Test
  void refusesAClientWithoutTls() throws InterruptedException {
    assertNoDelivery(connect(loadSecurity(directory, HOST), NodeSecurity.DISABLED));
  }

  @Test
  void refusesAServerCertificateOfAnotherHost() throws InterruptedException {
    assertNoDelivery(connect(loadSecurity(directory, OTHER_HOST), loadSecurity(directory, HOST)));
  }

  @Test
  void separatesReadAndAdminTokens() throws IOException {
    NodeSecurity security = loadSecurity(directory, HOST);

    assertThat(security.authenticate(Files.readString(directory.resolve("read.token")).strip()))
        .isEqualTo(Permission.READ);
    assertThat(security.authenticate(Files.readString(directory.resolve("admin.token")).strip()))
        .isEqualTo(Permission.ADMIN);
    assertThat(security.authenticate("")).isEqualTo(Permission.NONE);
    assertThat(Files.getPosixFilePermissions(directory.resolve("admin.token")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void workersHostVerifiesTheAdminTokenButCannotPresentIt() throws IOException {
    String workersLine =
        Files.readString(directory.resolve("hosts/" + OTHER_HOST + "/admin.token")).strip();

    assertThat(loadSecurity(directory, HOST).authenticate(workersLine)).isEqualTo(Permission.NONE);
    NodeSecurity worker = loadSecurity(directory, OTHER_HOST);
    assertThat(worker.authenticate(workersLine)).isEqualTo(Permission.NONE);
    assertThat(worker.authenticate(Files.readString(directory.resolve("admin.token")).strip()))
        .isEqualTo(Permission.ADMIN);
  }

  private void assertNoDelivery(Connection connection) throws InterruptedException {
    connection.send(Unpooled.wrappedBuffer(new byte[8]));
    assertThat(serverEvents.poll(1, MINUTES)).isEqualTo(CLOSED);
  }

  private Connection connect(NodeSecurity server, NodeSecurity client) {
    int port = PortAllocator.reserveFreeBlock();
    createTransport(server).listen(port, _ -> new RecordingHandler(serverEvents));
    return createTransport(client)
        .connect(new Endpoint(HOST, port), new RecordingHandler(new LinkedBlockingQueue<>()));
  }

  private static Transport createTransport(NodeSecurity security) {
    return new ProcessEnvironment(HOST, security, (_, _) -> {}, new SimpleMeterRegistry())
        .createTransport("test");
  }

  private static void runInit(Path directory) {
    assertThat(
            KeyflowCommand.createCommandLine()
                .execute(
                    "init",
                    "--dir",
                    directory.toString(),
                    "--workers",
                    OTHER_HOST,
                    "--checkpoint-uri",
                    directory.resolve("checkpoints").toString()))
        .isZero();
  }

  private static NodeSecurity loadSecurity(Path directory, String host) {
    return NodeSecurity.load(
        KeyflowConfig.load(
                ConfigFile.readSettings(directory.resolve("hosts/" + host + "/keyflow.yaml")),
                Map.of())
            .security());
  }
}
