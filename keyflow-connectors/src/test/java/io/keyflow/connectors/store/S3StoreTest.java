package io.keyflow.connectors.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.ObjectUpload;
import io.keyflow.connectors.Connectors;
import io.keyflow.connectors.store.FaultyProxy.Fault;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.gaul.s3proxy.AuthenticationType;
import org.gaul.s3proxy.S3Proxy;
import org.jclouds.ContextBuilder;
import org.jclouds.blobstore.BlobStore;
import org.jclouds.blobstore.BlobStoreContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("long")
class S3StoreTest extends CheckpointStoreContract {
  private BlobStoreContext backend;
  private S3Proxy server;
  private FaultyProxy proxy;
  private CheckpointStore store;

  @BeforeEach
  void startServer() throws Exception {
    backend = ContextBuilder.newBuilder("transient").build(BlobStoreContext.class);
    backend.getBlobStore().createContainerInLocation(null, "bucket");
    server =
        S3Proxy.builder()
            .blobStore(backend.getBlobStore())
            .endpoint(URI.create("http://127.0.0.1:0"))
            .awsAuthentication(AuthenticationType.AWS_V4, "test-id", "test-secret")
            .ignoreUnknownHeaders(true)
            .build();
    server.start();
    proxy = new FaultyProxy(server.getPort());
    store = createStore("s3://bucket/job", "test-secret");
  }

  @AfterEach
  void stopServer() throws Exception {
    store.close();
    proxy.close();
    server.stop();
    backend.close();
  }

  @Override
  CheckpointStore getStore() {
    return store;
  }

  @Test
  void listsEveryPageBelowItsOwnPrefix() throws IOException {
    BlobStore blobs = backend.getBlobStore();
    for (int index = 0; index < 1_100; index++) {
      blobs.putBlob("bucket", blobs.blobBuilder("job/" + index).payload(new byte[1]).build());
    }
    blobs.putBlob("bucket", blobs.blobBuilder("job2/other").payload(new byte[1]).build());

    assertThat(store.listObjects("", null).nextPageToken()).isNotNull();
    assertThat(listNames("")).hasSize(1_100).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @EnumSource
  void multipartUploadAndReadSurviveAFault(Fault fault) throws IOException {
    byte[] content = createContent(S3Upload.PART_SIZE_BYTES + 1);
    proxy.injectFault("PUT /bucket/job/object?partNumber=2", fault);
    proxy.injectFault("GET /bucket/job/object", fault);

    store.writeObject("object", content);

    assertThat(Arrays.mismatch(store.readObject("object"), content)).isEqualTo(-1);
    assertThat(proxy.clearFaults()).as("faults that were not applied").isZero();
  }

  @Test
  void anUploadReusesThePreviousOnesBufferButNeverSharesIt() throws IOException {
    byte[] content = createContent(S3Upload.PART_SIZE_BYTES);
    store.writeObject("first", content);
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    try (ObjectUpload upload = store.createObject("second")) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      upload.write(content, 0, content.length);
      assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(1 << 20);
      store.writeObject("concurrent", new byte[100]);
      upload.commit();
    }

    assertThat(Arrays.mismatch(store.readObject("second"), content)).isEqualTo(-1);
    assertThat(store.readObject("concurrent")).isEqualTo(new byte[100]);
  }

  @Test
  void outageFailsWritesWithItsCauseAndLaterWritesSucceed() throws IOException {
    for (int index = 0; index < 100; index++) {
      proxy.injectFault("PUT", Fault.SLOW_DOWN);
    }

    assertThatThrownBy(() -> store.writeObject("object", new byte[] {1}))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("s3://bucket/job/object", "Reduce your request rate");
    proxy.clearFaults();
    store.writeObject("object", new byte[] {2});

    assertThat(store.readObject("object")).containsExactly(2);
  }

  @Test
  void missingBucketOrWrongSecretIsAnErrorAndNotAnEmptyListing() throws IOException {
    try (CheckpointStore missingBucket = createStore("s3://missing", "test-secret");
        CheckpointStore wrongSecret = createStore("s3://bucket/job", "wrong-secret")) {
      assertThatThrownBy(() -> missingBucket.listAllObjects(""))
          .hasMessageContaining("s3://missing/");
      assertThatThrownBy(() -> wrongSecret.listAllObjects(""))
          .hasMessageContaining("403")
          .hasMessageNotContaining("wrong-secret");
    }
  }

  @Test
  void rejectsAnUnknownOption() {
    Map<String, String> options = new HashMap<>(createOptions("test-secret"));
    options.put("regoin", "us-east-1");

    assertThatThrownBy(() -> Connectors.createCheckpointStore("s3://bucket", options))
        .hasMessageContaining("Unknown key s3.regoin");
  }

  private CheckpointStore createStore(String uri, String secret) {
    return Connectors.createCheckpointStore(uri, createOptions(secret));
  }

  private Map<String, String> createOptions(String secret) {
    return Map.of(
        "endpoint",
        "http://127.0.0.1:" + proxy.getPort(),
        "region",
        "us-east-1",
        "access-key-id",
        "test-id",
        "secret-access-key",
        secret);
  }
}
