package io.keyflow.runtime.security;

import io.keyflow.runtime.config.ConfigException;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.MGF1ParameterSpec;
import java.security.spec.PSSParameterSpec;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/** One version of a node's certificate chain, private key and trusted authorities. Immutable. */
public final class TlsCredentials {
  /** What the JDK passes for a TLS 1.3 handshake. */
  private static final String AUTHENTICATION_TYPE = "UNKNOWN";

  private final String certificatePath;
  private final List<X509Certificate> authorities;
  private final List<X509Certificate> chain;
  private final PrivateKey privateKey;
  private final X509ExtendedTrustManager trustManager;
  private final TlsContexts contexts;

  TlsCredentials(CredentialFile caFile, CredentialFile certificateFile, CredentialFile keyFile) {
    certificatePath = certificateFile.toString();
    authorities = PemParser.parseCertificates(caFile);
    chain = PemParser.parseCertificates(certificateFile);
    PublicKey publicKey = chain.getFirst().getPublicKey();
    privateKey = PemParser.parsePrivateKey(keyFile, publicKey.getAlgorithm());
    if (!isKeyPair(publicKey, privateKey)) {
      throw new ConfigException(
          "The key in %s does not match the certificate in %s".formatted(keyFile, certificateFile));
    }
    trustManager = createTrustManager(authorities);
    contexts = TlsContexts.create(authorities, chain, privateKey);
  }

  /** Returns whether {@code publicKey} verifies the signatures of {@code privateKey}. */
  public static boolean isKeyPair(PublicKey publicKey, PrivateKey privateKey) {
    try {
      Signature signature =
          Signature.getInstance(
              switch (publicKey.getAlgorithm()) {
                case "EC" -> "SHA256withECDSA";
                case "RSA", "DSA" -> "SHA256with" + publicKey.getAlgorithm();
                default -> publicKey.getAlgorithm();
              });
      if (publicKey.getAlgorithm().equals("RSASSA-PSS")) {
        signature.setParameter(
            new PSSParameterSpec("SHA-256", "MGF1", MGF1ParameterSpec.SHA256, 32, 1));
      }
      signature.initSign(privateKey);
      byte[] signed = signature.sign();
      signature.initVerify(publicKey);
      return signature.verify(signed);
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  public X509Certificate getCertificate() {
    return chain.getFirst();
  }

  public X509Certificate[] getChain() {
    return chain.toArray(X509Certificate[]::new);
  }

  public PrivateKey getPrivateKey() {
    return privateKey;
  }

  public X509ExtendedTrustManager getTrustManager() {
    return trustManager;
  }

  int getAuthorityCount() {
    return authorities.size();
  }

  TlsContexts getContexts() {
    return contexts;
  }

  /** Returns the trusted authority or intermediate certificate that expires first. */
  X509Certificate getFirstExpiringAuthority() {
    return Stream.concat(authorities.stream(), chain.stream().skip(1))
        .min(Comparator.comparing(X509Certificate::getNotAfter))
        .orElseThrow();
  }

  /** Throws a {@link ConfigException} if these credentials are a worker's. */
  public void checkCoordinatorRole() {
    if (CertificateRoles.isWorkerOnly(getCertificate())) {
      throw new ConfigException(
          "security.certificate-file %s has %s, expected a coordinator's certificate. Run `keyflow init` with this host in --coordinators or --joining-coordinators."
              .formatted(certificatePath, CertificateRoles.WORKER_ATTRIBUTE));
    }
  }

  /**
   * Throws a {@link ConfigException} if a peer that accepts {@code previous} at one of {@code
   * hosts}, and has the same authorities as this node, would refuse these credentials.
   */
  void checkReplacementOf(TlsCredentials previous, List<String> hosts) {
    try {
      getCertificate().checkValidity();
      trustManager.checkServerTrusted(getChain(), AUTHENTICATION_TYPE);
      trustManager.checkClientTrusted(getChain(), AUTHENTICATION_TYPE);
    } catch (CertificateException e) {
      throw new ConfigException(
          "The certificate in %s is not valid now for servers and clients under security.ca-file: %s"
              .formatted(certificatePath, e.getMessage()),
          e);
    }
    for (String host : hosts) {
      if (CertificateRoles.coversHost(previous.getCertificate(), host)
          && !CertificateRoles.coversHost(getCertificate(), host)) {
        throw new ConfigException(
            "The certificate in %s does not name this node's host %s"
                .formatted(certificatePath, host));
      }
    }
  }

  private static X509ExtendedTrustManager createTrustManager(List<X509Certificate> authorities) {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (X509Certificate authority : authorities) {
        store.setCertificateEntry("authority-" + store.size(), authority);
      }
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigException("Cannot load security.ca-file: " + e, e);
    }
  }
}
