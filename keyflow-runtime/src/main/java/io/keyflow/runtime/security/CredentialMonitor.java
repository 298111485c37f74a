package io.keyflow.runtime.security;

import static java.util.Objects.requireNonNull;

import io.keyflow.protocol.health.CredentialWarning;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Reloads a node's credentials, and reports invalid files and certificates that expire soon.
 *
 * <p>Thread ownership: one thread, which may block, calls {@link #checkCredentials}; any thread may
 * read.
 */
public final class CredentialMonitor {
  public static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);

  /** The alert rule KeyflowCertificateExpiring has the same two thresholds. */
  private static final Duration MAX_WARNING_PERIOD = Duration.ofDays(30);

  /** Issuers of short-lived certificates usually renew them with a third of the lifetime left. */
  private static final int LIFETIME_PER_WARNING_PERIOD = 4;

  private static final Map<String, Function<TlsCredentials, X509Certificate>> SELECTORS_BY_KIND =
      new TreeMap<>(
          Map.of(
              "node", TlsCredentials::getCertificate,
              "authority", TlsCredentials::getFirstExpiringAuthority));

  private final NodeSecurity security;
  private final List<String> hosts;
  private final boolean isCoordinator;
  private final InstantSource clock;
  private volatile List<CredentialWarning> warnings = List.of();

  /**
   * Creates the monitor of an enabled {@code security}.
   *
   * @param hosts the names under which peers and clients reach this node
   */
  public CredentialMonitor(
      NodeSecurity security, List<String> hosts, boolean isCoordinator, InstantSource clock) {
    this.security = security;
    this.hosts = hosts;
    this.isCoordinator = isCoordinator;
    this.clock = clock;
  }

  public void registerMeters(MeterRegistry registry) {
    for (String kind : SELECTORS_BY_KIND.keySet()) {
      Gauge.builder("keyflow.certificate.remaining", () -> getRemainingTime(kind).toSeconds())
          .description("Time until the certificate in use expires")
          .baseUnit("seconds")
          .tag("certificate", kind)
          .register(registry);
      Gauge.builder("keyflow.certificate.lifetime", () -> getLifetime(kind).toSeconds())
          .description("Length of the validity period of the certificate in use")
          .baseUnit("seconds")
          .tag("certificate", kind)
          .register(registry);
    }
    Gauge.builder(
            "keyflow.credentials.authorities",
            () -> security.getCredentials().orElseThrow().getAuthorityCount())
        .description("Authorities that the node trusts")
        .register(registry);
    Gauge.builder("keyflow.credentials.tokens", security::getTokenCount)
        .description("Read and admin tokens that the node accepts")
        .register(registry);
    Gauge.builder("keyflow.credentials.invalid", () -> security.listReloadFailures().size())
        .description("Changed TLS or token files that the node has refused to load")
        .register(registry);
  }

  /** Call it every {@link #CHECK_INTERVAL}. */
  public void checkCredentials() {
    security.pollFiles(hosts, isCoordinator);
    List<CredentialWarning> found = new ArrayList<>();
    for (String failure : security.listReloadFailures()) {
      found.add(
          createWarning(
              CredentialWarning.Kind.KIND_INVALID_FILE,
              failure + ". The previous credentials stay in use, but a restart would lose them."));
    }
    SELECTORS_BY_KIND.keySet().forEach(kind -> findExpiryWarning(kind).ifPresent(found::add));
    warnings = List.copyOf(found);
  }

  public List<CredentialWarning> getWarnings() {
    return warnings;
  }

  /** The message names only the hour, so that the leader can combine those of many nodes. */
  private Optional<CredentialWarning> findExpiryWarning(String kind) {
    Duration remainingTime = getRemainingTime(kind);
    if (remainingTime.compareTo(MAX_WARNING_PERIOD) >= 0
        || remainingTime.compareTo(getLifetime(kind).dividedBy(LIFETIME_PER_WARNING_PERIOD)) >= 0) {
      return Optional.empty();
    }
    return Optional.of(
        createWarning(
            CredentialWarning.Kind.KIND_EXPIRY,
            "The %s certificate %s in the hour from %s. Replace it with `keyflow credentials`."
                .formatted(
                    kind,
                    remainingTime.isNegative() ? "expired" : "expires",
                    getExpiry(kind).truncatedTo(ChronoUnit.HOURS).atOffset(ZoneOffset.UTC))));
  }

  private static CredentialWarning createWarning(CredentialWarning.Kind kind, String message) {
    return CredentialWarning.newBuilder().setKind(kind).setMessage(message).build();
  }

  private Duration getRemainingTime(String kind) {
    return Duration.between(clock.instant(), getExpiry(kind));
  }

  private Duration getLifetime(String kind) {
    X509Certificate certificate = getCertificate(kind);
    return Duration.between(
        certificate.getNotBefore().toInstant(), certificate.getNotAfter().toInstant());
  }

  private Instant getExpiry(String kind) {
    return getCertificate(kind).getNotAfter().toInstant();
  }

  private X509Certificate getCertificate(String kind) {
    return requireNonNull(SELECTORS_BY_KIND.get(kind))
        .apply(security.getCredentials().orElseThrow());
  }
}
