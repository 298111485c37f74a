package io.keyflow.connectors.store;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** Builds an S3 client from the keys of the {@code s3} section. */
final class S3Clients {
  static final String ENDPOINT = "endpoint";
  private static final String REGION = "region";
  private static final String PATH_STYLE = "path-style";
  private static final String ACCESS_KEY_ID = "access-key-id";
  private static final String SECRET_ACCESS_KEY = "secret-access-key";
  private static final String SESSION_TOKEN = "session-token";
  private static final String READ_TIMEOUT_SECONDS = "read-timeout-seconds";
  private static final List<String> OPTION_NAMES =
      List.of(
          ENDPOINT,
          REGION,
          PATH_STYLE,
          ACCESS_KEY_ID,
          SECRET_ACCESS_KEY,
          SESSION_TOKEN,
          READ_TIMEOUT_SECONDS,
          S3WriteOptions.CHECKSUM,
          S3WriteOptions.ENCRYPTION,
          S3WriteOptions.KMS_KEY_ID);

  /** Also ends a reply that keeps arriving slowly, which the read timeout does not. */
  private static final int READ_TIMEOUTS_PER_ATTEMPT = 6;

  private static final int MAX_ATTEMPT_COUNT = 5;

  private S3Clients() {}

  /** Credentials and a region that {@code options} omit come from the SDK's default providers. */
  static S3Client createClient(Map<String, String> options, LongConsumer writeListener) {
    for (String name : options.keySet()) {
      if (!OPTION_NAMES.contains(name)) {
        throw new IllegalArgumentException(
            "Unknown key s3.%s, expected one of %s".formatted(name, OPTION_NAMES));
      }
    }
    Duration readTimeout = parseReadTimeout(options);
    // A write may stall for one read timeout in its body and one before the reply.
    var writeTimeout = new AdaptiveWriteTimeout(readTimeout.multipliedBy(2));
    var backoff = BackoffStrategy.exponentialDelay(Duration.ofMillis(100), Duration.ofSeconds(2));
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(new S3HttpClient.Factory(readTimeout, writeTimeout, writeListener))
            .overrideConfiguration(
                override ->
                    override
                        .apiCallAttemptTimeout(readTimeout.multipliedBy(READ_TIMEOUTS_PER_ATTEMPT))
                        .retryStrategy(
                            AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(MAX_ATTEMPT_COUNT)
                                .backoffStrategy(backoff)
                                .throttlingBackoffStrategy(backoff)
                                .build()))
            // S3Upload sends checksums as headers. Many S3-compatible servers reject trailing ones.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
            .forcePathStyle(isPathStyle(options));
    String endpoint = options.get(ENDPOINT);
    if (endpoint != null) {
      if (!endpoint.matches("https?://[^@]+")) {
        throw new IllegalArgumentException(
            "s3.endpoint must be an http or https URL without credentials");
      }
      builder.endpointOverride(URI.create(endpoint)).region(Region.US_EAST_1);
    }
    String region = options.get(REGION);
    if (region != null) {
      builder.region(Region.of(region));
    }
    builder.credentialsProvider(
        parseCredentials(options)
            .<AwsCredentialsProvider>map(StaticCredentialsProvider::create)
            .orElseGet(SdkCredentials::new));
    try {
      return builder.build();
    } catch (SdkClientException e) {
      throw new IllegalArgumentException(
          "Cannot create the S3 client; check s3.region: " + e.getMessage(), e);
    }
  }

  private static Duration parseReadTimeout(Map<String, String> options) {
    String value = options.getOrDefault(READ_TIMEOUT_SECONDS, "5");
    if (!value.matches("[1-9][0-9]{0,3}")) {
      throw new IllegalArgumentException(
          "s3.read-timeout-seconds is '%s', expected 1 to 9999".formatted(value));
    }
    return Duration.ofSeconds(Integer.parseInt(value));
  }

  private static boolean isPathStyle(Map<String, String> options) {
    String value = options.getOrDefault(PATH_STYLE, String.valueOf(options.containsKey(ENDPOINT)));
    if (!value.matches("true|false")) {
      throw new IllegalArgumentException(
          "s3.path-style is '%s', expected true or false".formatted(value));
    }
    return Boolean.parseBoolean(value);
  }

  private static Optional<AwsCredentials> parseCredentials(Map<String, String> options) {
    String accessKeyId = options.get(ACCESS_KEY_ID);
    String secretAccessKey = options.get(SECRET_ACCESS_KEY);
    String sessionToken = options.get(SESSION_TOKEN);
    if (accessKeyId == null && secretAccessKey == null && sessionToken == null) {
      return Optional.empty();
    }
    if (accessKeyId == null || secretAccessKey == null) {
      throw new IllegalArgumentException(
          "Set both s3.access-key-id and s3.secret-access-key, or no credentials");
    }
    return Optional.of(
        sessionToken == null
            ? AwsBasicCredentials.create(accessKeyId, secretAccessKey)
            : AwsSessionCredentials.create(accessKeyId, secretAccessKey, sessionToken));
  }
}
