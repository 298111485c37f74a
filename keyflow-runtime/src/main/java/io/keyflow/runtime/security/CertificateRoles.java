package io.keyflow.runtime.security;

import io.keyflow.runtime.config.ConfigException;
import io.keyflow.runtime.config.SecurityConfig;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * The role in a node's certificate. One without {@link #WORKER_ATTRIBUTE} in its subject, such as
 * those of release 0.1.0, is valid for both roles.
 */
public final class CertificateRoles {
  public static final String WORKER_ATTRIBUTE = "OU=keyflow-worker";

  private CertificateRoles() {}

  private static boolean isWorkerOnly(X509Certificate certificate) {
    return List.of(certificate.getSubjectX500Principal().getName().split("[,+]"))
        .contains(WORKER_ATTRIBUTE);
  }

  /** Returns whether the peer of {@code session} may act as a coordinator. */
  public static boolean isCoordinator(SSLSession session) {
    try {
      return !isWorkerOnly((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException _) {
      return false;
    }
  }

  /** Throws a {@link ConfigException} if {@code config} names a worker's certificate. */
  public static void checkCoordinatorCertificate(SecurityConfig config) {
    config
        .certificateFile()
        .filter(
            file ->
                TlsContexts.readCertificate(file.toFile())
                    .filter(CertificateRoles::isWorkerOnly)
                    .isPresent())
        .ifPresent(
            file -> {
              throw new ConfigException(
                  "security.certificate-file %s has %s, expected a coordinator's certificate. Run `keyflow init` with this host in --coordinators."
                      .formatted(file, WORKER_ATTRIBUTE));
            });
  }
}
