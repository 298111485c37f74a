package io.keyflow.tests.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.keyflow.cli.Installation;
import io.keyflow.cli.local.FreePorts;
import io.keyflow.cli.local.KafkaBroker;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.tests.process.KeyflowProgram;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.Signature;
import java.security.interfaces.RSAPublicKey;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kerby.kerberos.kerb.server.SimpleKdcServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Logs in to local servers with the distribution's libraries alone. Kafka's client and the AWS SDK
 * load some of theirs by reflection, so the tests' own class path would hide a missing one.
 */
@Tag("long")
class LoginIT {
  private static final String SECURITY = "org.apache.kafka.common.security.";
  private static final String KERBEROS_LOGIN =
      "com.sun.security.auth.module.Krb5LoginModule required useKeyTab=true storeKey=true keyTab=\"%s\" principal=\"%s\";";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private HttpServer server;
  private String url;

  @BeforeEach
  void startServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.start();
    url = "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void everySaslMechanismWorks() throws Exception {
    Path keytab = directory.resolve("keytab");
    String brokerPrincipal = "kafka/" + InetAddress.getLoopbackAddress().getCanonicalHostName();
    var kdc = new SimpleKdcServer();
    kdc.setWorkDir(directory.toFile());
    kdc.setKdcHost("127.0.0.1");
    kdc.setAllowUdp(false);
    kdc.setKdcTcpPort(FreePorts.findNodeAddress().port());
    kdc.init();
    kdc.start();
    kdc.createAndExportPrincipals(keytab.toFile(), brokerPrincipal, "keyflow");
    String kerberosOption = "-Djava.security.krb5.conf=" + directory.resolve("krb5.conf");
    long nowSeconds = Instant.now().getEpochSecond();
    KeyPair keys = KeyPairGenerator.getInstance("RSA").generateKeyPair();
    addReply(
        "/token",
        "{'access_token':'%s'}"
            .formatted(
                signToken(
                    keys,
                    "{'iss':'test','aud':'kafka','sub':'keyflow','scope':'read','iat':%d,'exp':%d}"
                        .formatted(nowSeconds, nowSeconds + 3600))));
    addReply(
        "/keys",
        "{'keys':[{'kty':'RSA','kid':'1','e':'AQAB','n':'%s'}]}"
            .formatted(encodeBase64(((RSAPublicKey) keys.getPublic()).getModulus().toByteArray())));
    String password = " required username=\"keyflow\" password=\"secret\";";
    Map<String, String> logins =
        Map.of(
            "PLAIN", SECURITY + "plain.PlainLoginModule" + password,
            "SCRAM-SHA-256", SECURITY + "scram.ScramLoginModule" + password,
            "SCRAM-SHA-512", SECURITY + "scram.ScramLoginModule" + password,
            "GSSAPI",
                KERBEROS_LOGIN.formatted(keytab, "keyflow") + "\nsasl.kerberos.service.name=kafka",
            "OAUTHBEARER",
                """
            %1$soauthbearer.OAuthBearerLoginModule required clientId="keyflow" clientSecret="secret";
            sasl.login.callback.handler.class=%1$soauthbearer.OAuthBearerLoginCallbackHandler
            sasl.oauthbearer.token.endpoint.url=%2$s/token"""
                    .formatted(SECURITY, url));
    try (var broker =
            new KafkaBroker(
                directory,
                address ->
                    createBrokerProperties(
                        address,
                        logins.keySet(),
                        KERBEROS_LOGIN.formatted(keytab, brokerPrincipal)),
                List.of(
                    kerberosOption,
                    "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=" + url + "/keys"));
        Admin admin = Admin.create(Map.of("bootstrap.servers", broker.getBootstrapServers()))) {
      for (ScramMechanism mechanism :
          List.of(ScramMechanism.SCRAM_SHA_256, ScramMechanism.SCRAM_SHA_512)) {
        admin
            .alterUserScramCredentials(
                List.of(
                    new UserScramCredentialUpsertion(
                        "keyflow", new ScramCredentialInfo(mechanism, 4096), "secret")))
            .all()
            .get();
      }
      broker.createTopic("scans", 1);
      // The broker applies its metadata in order, so it then has the credentials too.
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> admin.listTopics().names().get().contains("scans"));
      List<String> files = new ArrayList<>();
      for (var login : logins.entrySet()) {
        files.add(
            Files.writeString(
                    directory.resolve(login.getKey()),
                    "bootstrap.servers=localhost:%d\nrequest.timeout.ms=60000\nsecurity.protocol=SASL_PLAINTEXT\nsasl.mechanism=%s\nsasl.jaas.config=%s"
                        .formatted(
                            NodeAddress.parse(broker.getBootstrapServers())
                                .getInternalEndpoint()
                                .port(),
                            login.getKey(),
                            login.getValue()))
                .toString());
      }

      assertThat(runProbe("kafka", files, Map.of("JAVA_TOOL_OPTIONS", kerberosOption)))
          .contains(logins.keySet().stream().map(name -> name + ": end offset 0").toList());
    } finally {
      kdc.stop();
    }
  }

  @Test
  void everyAwsProviderWithAServiceOfItsOwnWorks() throws Exception {
    String expiration = "2100-01-01T00:00:00Z";
    server.createContext(
        "/",
        exchange -> {
          String action =
              new String(exchange.getRequestBody().readAllBytes(), UTF_8)
                  .replaceFirst("Action=(\\w+).*", "$1");
          sendReply(
              exchange,
              "<%1$sResponse><%1$sResult><Credentials><AccessKeyId>%1$s</AccessKeyId><SecretAccessKey>s</SecretAccessKey><SessionToken>t</SessionToken><Expiration>%2$s</Expiration></Credentials></%1$sResult></%1$sResponse>"
                  .formatted(action, expiration));
        });
    addReply(
        "/container",
        "{'AccessKeyId':'container','SecretAccessKey':'s','Token':'t','Expiration':'%s'}"
            .formatted(expiration));
    addReply(
        "/federation/credentials",
        "{'roleCredentials':{'accessKeyId':'sso','secretAccessKey':'s','sessionToken':'t','expiration':4102444800000}}");
    Path token = Files.writeString(directory.resolve("token"), "token");
    Files.writeString(
        Files.createDirectories(directory.resolve(".aws/sso/cache"))
            .resolve(
                HexFormat.of()
                        .formatHex(
                            MessageDigest.getInstance("SHA-1").digest("company".getBytes(UTF_8)))
                    + ".json"),
        "{\"accessToken\":\"t\",\"expiresAt\":\"%s\"}".formatted(expiration));
    String role = "arn:aws:iam::000000000000:role/test";
    Path config =
        Files.writeString(
            directory.resolve(".aws/config"),
            """
        [profile role]
        role_arn = %1$s
        credential_source = Environment
        [profile web-identity]
        role_arn = %1$s
        web_identity_token_file = %2$s
        [profile sso]
        sso_session = company
        sso_account_id = 000000000000
        sso_role_name = test
        [sso-session company]
        sso_region = us-east-1
        sso_start_url = %3$s
        """
                .formatted(role, token, url));

    String output =
        runProbe(
            "aws",
            List.of(
                "role", "web-identity", "sso", "environment-web-identity", "environment-container"),
            Map.of(
                "HOME",
                directory.toString(),
                "AWS_CONFIG_FILE",
                config.toString(),
                "AWS_ENDPOINT_URL",
                url,
                "AWS_EC2_METADATA_DISABLED",
                "true",
                "AWS_REGION",
                "us-east-1",
                "AWS_ACCESS_KEY_ID",
                "test-id",
                "AWS_SECRET_ACCESS_KEY",
                "test-secret",
                "AWS_ROLE_ARN",
                role,
                "AWS_WEB_IDENTITY_TOKEN_FILE",
                token.toString(),
                "AWS_CONTAINER_CREDENTIALS_FULL_URI",
                url + "/container"));

    assertThat(output.lines())
        .contains(
            "role: AssumeRole",
            "web-identity: AssumeRoleWithWebIdentity",
            "sso: sso",
            "environment-web-identity: AssumeRoleWithWebIdentity",
            "environment-container: container");
  }

  private Map<String, String> createBrokerProperties(
      NodeAddress address, Set<String> mechanisms, String kerberosLogin) {
    Map<String, String> properties =
        new HashMap<>(
            Map.of(
                "listeners",
                "PLAINTEXT://%s,CONTROLLER://%s,SASL://localhost:%d"
                    .formatted(
                        address, address.getHttpEndpoint(), address.getInternalEndpoint().port()),
                "listener.security.protocol.map",
                "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL:SASL_PLAINTEXT",
                "sasl.enabled.mechanisms",
                String.join(",", mechanisms),
                "sasl.kerberos.service.name",
                "kafka",
                "sasl.oauthbearer.jwks.endpoint.url",
                url + "/keys",
                "sasl.oauthbearer.expected.audience",
                "kafka",
                "sasl.oauthbearer.expected.issuer",
                "test",
                "listener.name.sasl.oauthbearer.sasl.server.callback.handler.class",
                SECURITY + "oauthbearer.OAuthBearerValidatorCallbackHandler"));
    Map.of(
            "plain",
            SECURITY + "plain.PlainLoginModule required user_keyflow=\"secret\";",
            "scram-sha-256",
            SECURITY + "scram.ScramLoginModule required;",
            "scram-sha-512",
            SECURITY + "scram.ScramLoginModule required;",
            "oauthbearer",
            SECURITY + "oauthbearer.OAuthBearerLoginModule required;",
            "gssapi",
            kerberosLogin)
        .forEach(
            (mechanism, login) ->
                properties.put("listener.name.sasl." + mechanism + ".sasl.jaas.config", login));
    return properties;
  }

  private static String runProbe(
      String service, List<String> arguments, Map<String, String> environment) throws Exception {
    var probe =
        new ProcessBuilder(
                Installation.getJavaExecutable(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                Installation.getHome() + "/lib/*",
                "src/test/java/" + LoginProbe.class.getName().replace('.', '/') + ".java",
                service)
            .redirectErrorStream(true);
    probe.command().addAll(arguments);
    probe.environment().putAll(environment);
    return KeyflowProgram.runProcess(probe).assertSuccess();
  }

  private static String signToken(KeyPair keys, String claims) throws GeneralSecurityException {
    String content =
        encodeBase64(toJson("{'alg':'RS256','kid':'1'}")) + "." + encodeBase64(toJson(claims));
    Signature signature = Signature.getInstance("SHA256withRSA");
    signature.initSign(keys.getPrivate());
    signature.update(content.getBytes(UTF_8));
    return content + "." + encodeBase64(signature.sign());
  }

  private void addReply(String path, String body) {
    server.createContext(path, exchange -> sendReply(exchange, body));
  }

  private static void sendReply(HttpExchange exchange, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, toJson(body).length);
      exchange.getResponseBody().write(toJson(body));
    }
  }

  private static byte[] toJson(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
