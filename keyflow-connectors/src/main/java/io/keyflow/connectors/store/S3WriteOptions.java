package io.keyflow.connectors.store;

import static java.util.Objects.requireNonNullElse;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.utils.BinaryUtils;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * The checksum and the encryption of a store's writes.
 *
 * @param usesCrc32c false for MD5, which costs more CPU time but which every server verifies
 * @param encryption null for the bucket's default
 */
record S3WriteOptions(boolean usesCrc32c, @Nullable String encryption, @Nullable String kmsKeyId) {
  static final String CHECKSUM = "checksum";
  static final String ENCRYPTION = "server-side-encryption";
  static final String KMS_KEY_ID = "kms-key-id";

  static S3WriteOptions parseOptions(Map<String, String> options) {
    String checksum =
        options.getOrDefault(CHECKSUM, options.containsKey(S3Clients.ENDPOINT) ? "md5" : "crc32c");
    checkValue(CHECKSUM, checksum, List.of("crc32c", "md5"));
    String kmsKeyId = options.get(KMS_KEY_ID);
    String encryption = options.get(ENCRYPTION);
    if (kmsKeyId != null) {
      encryption = requireNonNullElse(encryption, "aws:kms");
      checkValue(ENCRYPTION, encryption, List.of("aws:kms", "aws:kms:dsse"));
    } else if (encryption != null) {
      checkValue(ENCRYPTION, encryption, List.of("AES256", "aws:kms", "aws:kms:dsse"));
    }
    return new S3WriteOptions(checksum.equals("crc32c"), encryption, kmsKeyId);
  }

  /** Returns the header value for the first {@code length} bytes, or null if MD5 is used. */
  @Nullable String computeCrc32c(byte[] content, int length) {
    if (!usesCrc32c) {
      return null;
    }
    var checksum = new CRC32C();
    checksum.update(content, 0, length);
    return BinaryUtils.toBase64(
        ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array());
  }

  /** Returns the header value for the first {@code length} bytes, or null if CRC-32C is used. */
  @Nullable String computeMd5(byte[] content, int length) throws IOException {
    return usesCrc32c ? null : Md5Utils.md5AsBase64(new ByteArrayInputStream(content, 0, length));
  }

  private static void checkValue(String name, String value, List<String> expectedValues) {
    if (!expectedValues.contains(value)) {
      throw new IllegalArgumentException(
          "s3.%s is '%s', expected one of %s".formatted(name, value, expectedValues));
    }
  }
}
