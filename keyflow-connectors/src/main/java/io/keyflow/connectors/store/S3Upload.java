package io.keyflow.connectors.store;

import io.keyflow.api.connector.ObjectUpload;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/**
 * Uploads an object that fits in one part with a single PUT, and a larger one as a multipart
 * upload. It buffers one part, so a failed request repeats only that part.
 */
final class S3Upload implements ObjectUpload {
  /** S3 accepts 10,000 parts of at least 5 MiB, so an object can have 78 GiB. */
  static final int PART_SIZE_BYTES = 8 * 1024 * 1024;

  static final byte[] NO_BUFFER = new byte[0];

  /** Object metadata that distinguishes this upload from an earlier object of the same name. */
  private static final String TOKEN_KEY = "keyflow-upload";

  /**
   * Lifts the client's limit on an attempt's duration. {@link MonitoredWrite} ends a stalled one.
   */
  private static final AwsRequestOverrideConfiguration CONFIGURATION =
      AwsRequestOverrideConfiguration.builder().apiCallAttemptTimeout(Duration.ofDays(1)).build();

  private final S3Client client;
  private final S3WriteOptions writeOptions;
  private final String token = UUID.randomUUID().toString();
  private final S3Location object;
  private final List<CompletedPart> parts = new ArrayList<>();
  private final AtomicReference<byte[]> spareBuffer;
  private byte[] buffer;
  private int bufferedBytes;
  private @Nullable String uploadId;

  /**
   * Takes the array in {@code spareBuffer}, and returns it on closing. A part's buffer outlives
   * young collections, so a new one for each checkpoint would cause a full collection every few
   * minutes.
   */
  S3Upload(
      S3Client client,
      S3WriteOptions writeOptions,
      S3Location object,
      AtomicReference<byte[]> spareBuffer) {
    this.client = client;
    this.writeOptions = writeOptions;
    this.object = object;
    this.spareBuffer = spareBuffer;
    buffer = spareBuffer.getAndSet(NO_BUFFER);
  }

  @Override
  public void write(byte[] array, int offset, int length) throws IOException {
    int copiedBytes = 0;
    while (copiedBytes < length) {
      if (bufferedBytes == PART_SIZE_BYTES) {
        uploadPart();
      }
      int chunkBytes = Math.min(length - copiedBytes, PART_SIZE_BYTES - bufferedBytes);
      int requiredBytes = bufferedBytes + chunkBytes;
      if (requiredBytes > buffer.length) {
        buffer =
            Arrays.copyOf(buffer, Math.clamp(2L * buffer.length, requiredBytes, PART_SIZE_BYTES));
      }
      System.arraycopy(array, offset + copiedBytes, buffer, bufferedBytes, chunkBytes);
      bufferedBytes = requiredBytes;
      copiedBytes += chunkBytes;
    }
  }

  @Override
  public void commit() throws IOException {
    try {
      if (uploadId == null) {
        String md5 = writeOptions.computeMd5(buffer, bufferedBytes);
        client.putObject(
            request ->
                request
                    .overrideConfiguration(CONFIGURATION)
                    .bucket(object.bucket())
                    .key(object.key())
                    .contentMD5(md5)
                    .checksumCRC32C(writeOptions.computeCrc32c(buffer, bufferedBytes))
                    .serverSideEncryption(writeOptions.encryption())
                    .ssekmsKeyId(writeOptions.kmsKeyId()),
            createRequestBody());
        return;
      }
      uploadPart();
      completeUpload();
      uploadId = null;
    } catch (SdkException e) {
      throw object.convertFailure("write", e);
    }
  }

  @Override
  public void close() throws IOException {
    spareBuffer.accumulateAndGet(buffer, (spare, own) -> own.length > spare.length ? own : spare);
    buffer = NO_BUFFER;
    if (uploadId == null) {
      return;
    }
    try {
      client.abortMultipartUpload(
          request -> request.bucket(object.bucket()).key(object.key()).uploadId(uploadId));
    } catch (SdkException e) {
      throw object.convertFailure("abort the upload of", e);
    } finally {
      uploadId = null;
    }
  }

  private void uploadPart() throws IOException {
    try {
      if (uploadId == null) {
        uploadId = sendCreation().uploadId();
      }
      int partNumber = parts.size() + 1;
      String crc32c = writeOptions.computeCrc32c(buffer, bufferedBytes);
      String entityTag =
          sendPart(partNumber, crc32c, writeOptions.computeMd5(buffer, bufferedBytes)).eTag();
      parts.add(
          CompletedPart.builder()
              .partNumber(partNumber)
              .eTag(entityTag)
              .checksumCRC32C(crc32c)
              .build());
      bufferedBytes = 0;
    } catch (SdkException e) {
      throw object.convertFailure("write", e);
    }
  }

  private void completeUpload() {
    try {
      sendCompletion();
    } catch (SdkException e) {
      // If the reply to a successful attempt was lost, its retry fails with NoSuchUpload.
      if (!isCommitted()) {
        throw e;
      }
    }
  }

  private boolean isCommitted() {
    try {
      return token.equals(
          client
              .headObject(request -> request.bucket(object.bucket()).key(object.key()))
              .metadata()
              .get(TOKEN_KEY));
    } catch (SdkException _) {
      return false;
    }
  }

  private CreateMultipartUploadResponse sendCreation() {
    return client.createMultipartUpload(
        request ->
            request
                .overrideConfiguration(CONFIGURATION)
                .bucket(object.bucket())
                .key(object.key())
                .checksumAlgorithm(writeOptions.usesCrc32c() ? ChecksumAlgorithm.CRC32_C : null)
                .serverSideEncryption(writeOptions.encryption())
                .ssekmsKeyId(writeOptions.kmsKeyId())
                .metadata(Map.of(TOKEN_KEY, token)));
  }

  private UploadPartResponse sendPart(
      int partNumber, @Nullable String crc32c, @Nullable String md5) {
    return client.uploadPart(
        request ->
            request
                .overrideConfiguration(CONFIGURATION)
                .bucket(object.bucket())
                .key(object.key())
                .uploadId(uploadId)
                .partNumber(partNumber)
                .checksumCRC32C(crc32c)
                .contentMD5(md5),
        createRequestBody());
  }

  private void sendCompletion() {
    client.completeMultipartUpload(
        request ->
            request
                .overrideConfiguration(CONFIGURATION)
                .bucket(object.bucket())
                .key(object.key())
                .uploadId(uploadId)
                .multipartUpload(upload -> upload.parts(parts)));
  }

  /** Returns a body that each retry reads again, without a copy of the buffer. */
  private RequestBody createRequestBody() {
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(buffer, 0, bufferedBytes),
        bufferedBytes,
        "application/octet-stream");
  }
}
