package io.keyflow.connectors.store;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/** An S3 object or key prefix. */
record S3Location(String bucket, String key) {
  S3Location resolveName(String name) {
    return new S3Location(bucket, key + name);
  }

  /** Converts the failure of {@code operation} on this location to the store's exception types. */
  IOException convertFailure(String operation, SdkException failure) {
    return failure instanceof NoSuchKeyException
        ? new NoSuchFileException(toString())
        : new IOException(
            "Cannot %s %s: %s".formatted(operation, this, failure.getMessage()), failure);
  }

  @Override
  public String toString() {
    return "s3://" + bucket + "/" + key;
  }
}
