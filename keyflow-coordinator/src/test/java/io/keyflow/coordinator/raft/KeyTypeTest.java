package io.keyflow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.keyflow.routing.Endpoint;
import io.keyflow.runtime.config.SecurityConfig;
import io.keyflow.runtime.security.NodeSecurity;
import io.keyflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Raft works with every type of key that a node accepts. */
@Tag("long")
class KeyTypeTest extends RaftGroupFixture {
  private static final String PASSWORD = "password";

  @Test
  void electsALeaderWithP256Keys() throws Exception {
    startSecureGroup(256);

    await().atMost(TIMEOUT).until(() -> tryAppendOnLeader(""));
  }

  @Test
  @ExpectedFailure(bug = "213", message = "a leader with P-521 keys")
  void electsALeaderWithP521Keys() throws Exception {
    startSecureGroup(521);

    await("a leader with P-521 keys")
        .atMost(TIMEOUT.dividedBy(3))
        .until(() -> tryAppendOnLeader(""));
  }

  private void startSecureGroup(int keyBits) throws Exception {
    NodeSecurity security = createSecurity(keyBits);
    List<Endpoint> endpoints = findFreeEndpoints(3);
    for (int index = 0; index < endpoints.size(); index++) {
      RaftMemberConfig config = createConfig(endpoints, index);
      members.add(
          new TestMember(
              new RaftMemberConfig(
                  config.seeds(),
                  config.address(),
                  config.listenHost(),
                  config.storageDirectory(),
                  security,
                  config.acceptsDisk(),
                  config.snapshotEntryCount())));
      members.getLast().startMember();
    }
  }

  private NodeSecurity createSecurity(int keyBits) throws Exception {
    Path storeFile = directory.resolve("keys.p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-alias", "node", "-dname", "CN=node"));
    command.addAll(List.of("-ext", "SAN=ip:127.0.0.1", "-keyalg", "EC"));
    command.addAll(List.of("-keysize", Integer.toString(keyBits), "-storepass", PASSWORD));
    command.addAll(List.of("-keystore", storeFile.toString()));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), PASSWORD.toCharArray());
    var certificate = writePem("CERTIFICATE", store.getCertificate("node").getEncoded());
    var key = writePem("PRIVATE KEY", store.getKey("node", PASSWORD.toCharArray()).getEncoded());
    var tokens = Optional.of(Files.writeString(directory.resolve("tokens"), "t".repeat(64)));
    return NodeSecurity.load(new SecurityConfig(certificate, certificate, key, tokens, tokens));
  }

  private Optional<Path> writePem(String label, byte[] content) throws IOException {
    String text =
        "-----BEGIN %s-----\n%s\n-----END %s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(content), label);
    return Optional.of(Files.writeString(directory.resolve(label + ".pem"), text));
  }
}
