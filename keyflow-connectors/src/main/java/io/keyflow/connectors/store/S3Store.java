package io.keyflow.connectors.store;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.ObjectUpload;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * A store below a key prefix of an S3 bucket. Every request has a timeout and is retried.
 *
 * <p>Thread ownership: thread-safe.
 */
public final class S3Store implements CheckpointStore {
  private static final int RANGE_NOT_SATISFIABLE = 416;

  private final S3Client client;
  private final S3WriteOptions writeOptions;
  private final AtomicLong writtenBytes = new AtomicLong();
  private final AtomicReference<byte[]> spareBuffer = new AtomicReference<>(S3Upload.NO_BUFFER);
  private final S3Location root;

  private S3Store(S3Location root, Map<String, String> options) {
    this.writeOptions = S3WriteOptions.parseOptions(options);
    this.client =
        SdkCredentials.callWithSdkLoader(
            () -> S3Clients.createClient(options, writtenBytes::addAndGet));
    this.root = root;
  }

  /** Creates the store at {@code BUCKET} or {@code BUCKET/PREFIX} without contacting the server. */
  public static S3Store create(String bucketAndPrefix, Map<String, String> options) {
    String[] parts = bucketAndPrefix.split("/", 2);
    if (!parts[0].matches("[A-Za-z0-9._-]+")) {
      throw new IllegalArgumentException(
          "The S3 URI has no valid bucket name, expected s3://BUCKET/PREFIX");
    }
    String prefix = parts.length == 1 ? "" : parts[1];
    String separator = prefix.isEmpty() || prefix.endsWith("/") ? "" : "/";
    return new S3Store(new S3Location(parts[0], prefix + separator), options);
  }

  @Override
  public ObjectUpload createObject(String name) {
    return new S3Upload(client, writeOptions, root.resolveName(name), spareBuffer);
  }

  @Override
  public long getWrittenBytes() {
    return writtenBytes.get();
  }

  @Override
  public InputStream openRange(String name, long offset, long length) throws IOException {
    if (length == 0) {
      // HTTP has no empty range. This call throws if the object does not exist.
      getObjectSize(name);
      return InputStream.nullInputStream();
    }
    S3Location object = root.resolveName(name);
    try {
      return new S3RangeInputStream(client, object, offset, length);
    } catch (SdkException e) {
      if (e instanceof S3Exception reply && reply.statusCode() == RANGE_NOT_SATISFIABLE) {
        return InputStream.nullInputStream();
      }
      throw object.convertFailure("read", e);
    }
  }

  @Override
  public long getObjectSize(String name) throws IOException {
    S3Location object = root.resolveName(name);
    try {
      return client
          .headObject(request -> request.bucket(object.bucket()).key(object.key()))
          .contentLength();
    } catch (SdkException e) {
      throw object.convertFailure("read", e);
    }
  }

  @Override
  public ObjectPage listObjects(String prefix, @Nullable String pageToken) throws IOException {
    return listPage(prefix, null, pageToken);
  }

  @Override
  public List<ObjectInfo> listObjectsAfter(String prefix, String startName) throws IOException {
    ObjectPage page = listPage(prefix, root.resolveName(startName).key(), null);
    List<ObjectInfo> objects = new ArrayList<>(page.objects());
    while (page.nextPageToken() != null) {
      page = listPage(prefix, null, page.nextPageToken());
      objects.addAll(page.objects());
    }
    return objects;
  }

  private ObjectPage listPage(String prefix, @Nullable String startKey, @Nullable String pageToken)
      throws IOException {
    S3Location listed = root.resolveName(prefix);
    try {
      ListObjectsV2Response page =
          client.listObjectsV2(
              request ->
                  request
                      .bucket(listed.bucket())
                      .prefix(listed.key())
                      .startAfter(startKey)
                      .continuationToken(pageToken));
      boolean isTruncated = Boolean.TRUE.equals(page.isTruncated());
      if (isTruncated && page.nextContinuationToken() == null) {
        throw new IOException(
            "Cannot list %s: a truncated page has no continuation token. Use a server that supports ListObjectsV2."
                .formatted(listed));
      }
      return new ObjectPage(
          page.contents().stream()
              .map(
                  entry -> new ObjectInfo(entry.key().substring(root.key().length()), entry.size()))
              // Consoles and some servers represent directories as keys that end with a slash.
              .filter(object -> !object.name().isEmpty() && !object.name().endsWith("/"))
              .toList(),
          isTruncated ? page.nextContinuationToken() : null);
    } catch (SdkException e) {
      throw listed.convertFailure("list", e);
    }
  }

  @Override
  public void deleteObject(String name) throws IOException {
    S3Location object = root.resolveName(name);
    try {
      client.deleteObject(request -> request.bucket(object.bucket()).key(object.key()));
    } catch (SdkException e) {
      throw object.convertFailure("delete", e);
    }
  }

  @Override
  public void close() {
    client.close();
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
