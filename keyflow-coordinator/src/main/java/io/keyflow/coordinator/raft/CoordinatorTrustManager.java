package io.keyflow.coordinator.raft;

import io.keyflow.runtime.security.CertificateRoles;
import io.keyflow.runtime.security.NodeSecurity;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Adds the role of a Raft server to the JDK's checks of its authority and host name. {@link
 * RaftPortGuard} checks a client's role, because it can reply with the cause. Thread-safe.
 */
final class CoordinatorTrustManager extends X509ExtendedTrustManager {
  private final NodeSecurity security;

  CoordinatorTrustManager(NodeSecurity security) {
    this.security = security;
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    getDelegate().checkServerTrusted(chain, authType);
    checkRole(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    getDelegate().checkServerTrusted(chain, authType, socket);
    checkRole(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    getDelegate().checkServerTrusted(chain, authType, engine);
    checkRole(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    getDelegate().checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    getDelegate().checkClientTrusted(chain, authType, socket);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    getDelegate().checkClientTrusted(chain, authType, engine);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return getDelegate().getAcceptedIssuers();
  }

  /** Trusts the node's present authorities. */
  private X509ExtendedTrustManager getDelegate() {
    return security.getCredentials().orElseThrow().getTrustManager();
  }

  private static void checkRole(X509Certificate certificate) throws CertificateException {
    if (CertificateRoles.isWorkerOnly(certificate)) {
      throw new CertificateException(
          "The server has a worker's certificate, expected a coordinator's");
    }
  }
}
