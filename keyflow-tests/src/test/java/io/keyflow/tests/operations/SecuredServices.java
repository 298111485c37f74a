package io.keyflow.tests.operations;

import static java.util.Map.entry;

import io.keyflow.cli.init.ClusterCredentials;
import io.keyflow.cli.local.KafkaBroker;
import io.keyflow.protocol.NodeAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.gaul.s3proxy.AuthenticationType;
import org.gaul.s3proxy.S3Proxy;
import org.jclouds.ContextBuilder;
import org.jclouds.blobstore.BlobStoreContext;

/** A Kafka broker with a SASL_SSL listener, and an S3 server that verifies signatures. */
final class SecuredServices {
  static final String KAFKA_PASSWORD = "kafkaPasswordOfThisTest";
  static final String S3_SECRET = "s3SecretOfThisTest";
  static final String LOGIN_MODULE =
      "org.apache.kafka.common.security.plain.PlainLoginModule required ";

  private final Map<String, String> brokerTlsFiles;
  private final BlobStoreContext s3Backend;
  private final S3Proxy s3Server;
  private final KafkaBroker broker;

  SecuredServices(Path directory) throws Exception {
    s3Backend = ContextBuilder.newBuilder("transient").build(BlobStoreContext.class);
    s3Backend.getBlobStore().createContainerInLocation(null, "bucket");
    s3Server =
        S3Proxy.builder()
            .blobStore(s3Backend.getBlobStore())
            .endpoint(URI.create("http://127.0.0.1:0"))
            .awsAuthentication(AuthenticationType.AWS_V4, "test-id", S3_SECRET)
            .ignoreUnknownHeaders(true)
            .build();
    s3Server.start();
    brokerTlsFiles = ClusterCredentials.provideLoopbackSettings(directory.resolve("security"));
    String privateKey = Files.readString(Path.of(brokerTlsFiles.get("security.private-key-file")));
    String certificate = Files.readString(Path.of(brokerTlsFiles.get("security.certificate-file")));
    broker =
        new KafkaBroker(
            directory,
            address ->
                Map.ofEntries(
                    entry(
                        "listeners",
                        "PLAINTEXT://%s,CONTROLLER://%s,SASL_SSL://%s"
                            .formatted(
                                address, address.getHttpEndpoint(), address.getInternalEndpoint())),
                    entry(
                        "listener.security.protocol.map",
                        "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL"),
                    entry("sasl.enabled.mechanisms", "PLAIN"),
                    entry("connections.max.reauth.ms", "5000"),
                    entry(
                        "listener.name.sasl_ssl.plain.sasl.jaas.config",
                        LOGIN_MODULE + "user_keyflow=\"%s\";".formatted(KAFKA_PASSWORD)),
                    entry("ssl.keystore.type", "PEM"),
                    entry("ssl.keystore.key", privateKey),
                    entry("ssl.keystore.certificate.chain", certificate)));
  }

  KafkaBroker getBroker() {
    return broker;
  }

  /** Returns the security settings that name the broker's files, which have their own authority. */
  Map<String, String> getBrokerTlsFiles() {
    return brokerTlsFiles;
  }

  /** Returns the environment variables with which a node uses both services. */
  Map<String, String> getEnvironment() {
    return Map.ofEntries(
        entry(
            "KEYFLOW_KAFKA_BOOTSTRAP_SERVERS",
            NodeAddress.parse(broker.getBootstrapServers()).getInternalEndpoint().toString()),
        entry("KEYFLOW_KAFKA_SECURITY_PROTOCOL", "SASL_SSL"),
        entry("KEYFLOW_KAFKA_SASL_MECHANISM", "PLAIN"),
        entry(
            "KEYFLOW_KAFKA_SASL_JAAS_CONFIG",
            LOGIN_MODULE + "username=\"keyflow\" password=\"%s\";".formatted(KAFKA_PASSWORD)),
        entry("KEYFLOW_KAFKA_SSL_TRUSTSTORE_TYPE", "PEM"),
        entry("KEYFLOW_KAFKA_SSL_TRUSTSTORE_LOCATION", brokerTlsFiles.get("security.ca-file")),
        entry("KEYFLOW_CHECKPOINT_URI", "s3://bucket/job"),
        entry("KEYFLOW_S3_ENDPOINT", "http://127.0.0.1:" + s3Server.getPort()),
        entry("KEYFLOW_S3_REGION", "us-east-1"),
        entry("KEYFLOW_S3_ACCESS_KEY_ID", "test-id"),
        entry("KEYFLOW_S3_SECRET_ACCESS_KEY", S3_SECRET));
  }

  void stopServices() throws Exception {
    broker.close();
    s3Server.stop();
    s3Backend.close();
  }
}
