package io.keyflow.cli.init;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.cli.KeyflowCommand;
import io.keyflow.protocol.health.CredentialWarning;
import io.keyflow.runtime.config.SecurityConfig;
import io.keyflow.runtime.config.Settings;
import io.keyflow.runtime.security.CertificateRoles;
import io.keyflow.runtime.security.CredentialMonitor;
import io.keyflow.runtime.security.NodeSecurity;
import io.keyflow.runtime.security.Permission;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator's credentials, in files that are linked as in a mounted Kubernetes secret. */
class CredentialReloadTest {
  private static final String HOST = "c0.test";
  private static final String CLIENT_HOST = "c0.clients.test";
  private static final String NEW_TOKEN = "the-next-read-token";
  private static final List<String> FILE_NAMES =
      List.of("ca.pem", "node.pem", "node-key.pem", "read.token", "admin.token");

  @TempDir private Path directory;
  @TempDir private Path mount;
  private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
  private Duration clockOffset = Duration.ZERO;
  private NodeSecurity security;
  private CredentialMonitor monitor;
  private X509Certificate firstCertificate;
  private String firstToken;

  @BeforeEach
  void loadCredentials() throws IOException {
    assertThat(
            runKeyflow(
                "init",
                "--coordinators=" + HOST + ":7000",
                "--workers=w0.test",
                "--client-hosts=*.clients.test",
                "--checkpoint-uri=file:///store"))
        .isZero();
    swapMount();
    for (String fileName : FILE_NAMES) {
      Files.createSymbolicLink(mount.resolve(fileName), Path.of("..data", fileName));
    }
    security = loadSecurity(mount);
    monitor =
        new CredentialMonitor(
            security, List.of(HOST, CLIENT_HOST), true, () -> Instant.now().plus(clockOffset));
    monitor.registerMeters(registry);
    firstCertificate = getCertificate();
    firstToken = Files.readString(directory.resolve("read.token")).strip();
  }

  @Test
  void loadsRenewedFilesAfterASwapOfTheSymbolicLink() throws IOException {
    Files.writeString(directory.resolve("read.token"), "\uFEFF" + NEW_TOKEN + "\r\n\r\n");
    assertThat(runKeyflow("credentials", "renew")).isZero();

    swapMount();
    pollUntilStable();

    assertThat(getCertificate()).isNotEqualTo(firstCertificate);
    assertThat(security.authenticate(NEW_TOKEN)).isEqualTo(Permission.READ);
    assertThat(security.authenticate(firstToken)).isEqualTo(Permission.NONE);
    assertThat(monitor.getWarnings()).isEmpty();
  }

  @Test
  void renewalKeepsAWorkersRoleAndHidesTheAdminTokenFromIt() throws IOException {
    assertThat(runKeyflow("credentials", "renew")).isZero();

    Path worker = directory.resolve("hosts/w0.test");
    assertThat(loadSecurity(worker).getCredentials().orElseThrow().getCertificate())
        .matches(CertificateRoles::isWorkerOnly);
    assertThat(Files.readString(worker.resolve("admin.token"))).startsWith("sha256:");
  }

  @Test
  void keepsTheCertificateUntilItsKeyArrivesButWithdrawsAToken() throws IOException {
    assertThat(runKeyflow("credentials", "renew")).isZero();
    copyToMount(directory.resolve("hosts/" + HOST), "node.pem");
    Files.writeString(mount.resolve("read.token"), NEW_TOKEN);
    pollUntilStable();

    assertRefusal("does not match the certificate");
    assertThat(security.authenticate(firstToken)).isEqualTo(Permission.NONE);

    copyToMount(directory.resolve("hosts/" + HOST), "node-key.pem");
    pollUntilStable();

    assertThat(getCertificate()).isNotEqualTo(firstCertificate);
    assertThat(monitor.getWarnings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ca.pem", "node.pem", "node-key.pem", "read.token", "admin.token"})
  void keepsTheCredentialsWhileAFileIsTruncatedEmptyOrMissing(String fileName) throws IOException {
    Path file = mount.resolve("..data").resolve(fileName);
    String content = Files.readString(file);

    for (String damaged : List.of(content.substring(0, content.length() / 2), "", "no")) {
      Files.writeString(file, damaged);
      pollUntilStable();
      assertRefusal(fileName);
    }
    Files.delete(file);
    pollUntilStable();
    assertRefusal(fileName);
    assertThat(security.authenticate(firstToken)).isEqualTo(Permission.READ);

    Files.writeString(file, content);
    monitor.checkCredentials();
    assertThat(monitor.getWarnings()).isEmpty();
  }

  @Test
  void refusesAuthoritiesWhoseSecondCertificateIsTruncated() throws IOException {
    assertThat(runKeyflow("credentials", "add-authority")).isZero();
    String content = Files.readString(directory.resolve("ca.pem"));

    Files.writeString(mount.resolve("ca.pem"), content.substring(0, content.length() - 100));
    pollUntilStable();

    assertRefusal("truncated");
  }

  @Test
  void ignoresAValidPartOfAFileThatIsBeingWritten() throws IOException {
    Files.writeString(mount.resolve("read.token"), NEW_TOKEN + "\n");
    monitor.checkCredentials();
    monitor.checkCredentials();

    assertThat(security.authenticate(firstToken)).isEqualTo(Permission.READ);
    assertThat(monitor.getWarnings()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "., c1.test c0.clients.test, false, does not name this node's host c0.test",
    "., c0.test, false, does not name this node's host c0.clients.test",
    "., c0.test c0.clients.test, true, expected a coordinator's certificate",
    "other, c0.test c0.clients.test, false, is not valid now"
  })
  void refusesACertificateThatPeersWouldRefuse(
      String issuer, String hosts, boolean isWorkerOnly, String expectedCause) throws IOException {
    Path issued = directory.resolve("issued");
    ClusterCredentials.issueHostFiles(
        directory.resolve(issuer), List.of(hosts.split(" ", -1)), isWorkerOnly, issued);

    copyToMount(issued, "node.pem");
    copyToMount(issued, "node-key.pem");
    pollUntilStable();

    assertRefusal(expectedCause);
  }

  @Test
  void removesAnAuthorityOnlyAfterTheRenewal() throws IOException {
    assertThat(runKeyflow("credentials", "add-authority")).isZero();
    swapMount();
    pollUntilStable();
    assertThat(getGauge("keyflow.credentials.authorities")).isEqualTo(2);
    assertThat(runKeyflow("credentials", "remove-old-authorities")).isOne();

    assertThat(runKeyflow("credentials", "renew")).isZero();
    assertThat(runKeyflow("credentials", "remove-old-authorities")).isZero();
    swapMount();
    pollUntilStable();

    assertThat(getGauge("keyflow.credentials.authorities")).isOne();
    assertThat(getCertificate().getIssuerX500Principal())
        .isNotEqualTo(firstCertificate.getIssuerX500Principal());
  }

  @Test
  void warnsThirtyDaysBeforeTheCertificateAndTheAuthorityExpire() {
    assertThat(listWarningsAfterDays(789)).isEmpty();
    assertThat(listWarningsAfterDays(791))
        .singleElement()
        .asString()
        .contains("node certificate expires");
    assertThat(
            registry
                .get("keyflow.certificate.remaining")
                .tag("certificate", "node")
                .gauge()
                .value())
        .isBetween(28 * 86_400.0, 29 * 86_400.0);
    assertThat(listWarningsAfterDays(3621).toString())
        .contains("node certificate expired", "authority certificate expires");
  }

  @Test
  void warnsOfAShortLivedCertificateOnlyInTheLastQuarterOfItsLifetime() throws IOException {
    assertThat(runKeyflow("credentials", "renew", "--validity=264h")).isZero();
    swapMount();
    pollUntilStable();

    assertThat(listWarningsAfterDays(7)).isEmpty();
    assertThat(listWarningsAfterDays(9)).hasSize(1);
  }

  private List<String> listWarningsAfterDays(int dayCount) {
    clockOffset = Duration.ofDays(dayCount);
    monitor.checkCredentials();
    return monitor.getWarnings().stream().map(CredentialWarning::getMessage).toList();
  }

  private void assertRefusal(String expectedCause) {
    assertThat(getCertificate()).isEqualTo(firstCertificate);
    assertThat(monitor.getWarnings()).hasSize(1);
    assertThat(monitor.getWarnings().getFirst().getMessage())
        .contains(expectedCause)
        .doesNotContain(firstToken.substring(0, 16));
    assertThat(getGauge("keyflow.credentials.invalid")).isOne();
  }

  private double getGauge(String name) {
    return registry.get(name).gauge().value();
  }

  private void pollUntilStable() {
    for (int pollIndex = 0; pollIndex < 3; pollIndex++) {
      monitor.checkCredentials();
    }
  }

  private X509Certificate getCertificate() {
    return security.getCredentials().orElseThrow().getCertificate();
  }

  private void copyToMount(Path source, String fileName) throws IOException {
    Files.copy(source.resolve(fileName), mount.resolve("..data/" + fileName), REPLACE_EXISTING);
  }

  private void swapMount() throws IOException {
    Path version = Files.createTempDirectory(mount, "..version");
    for (String fileName : FILE_NAMES) {
      Files.copy(directory.resolve("hosts/" + HOST).resolve(fileName), version.resolve(fileName));
    }
    Files.move(
        Files.createSymbolicLink(mount.resolve("..data_tmp"), version),
        mount.resolve("..data"),
        ATOMIC_MOVE);
  }

  private int runKeyflow(String... arguments) {
    List<String> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.add("--dir=" + directory);
    return KeyflowCommand.createCommandLine().execute(allArguments.toArray(String[]::new));
  }

  private static NodeSecurity loadSecurity(Path hostDirectory) {
    return NodeSecurity.load(
        Settings.bind(
            SecurityConfig.class,
            Settings.selectSection(
                ClusterCredentials.getSecuritySettings(hostDirectory), "security")));
  }
}
