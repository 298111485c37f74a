package io.keyflow.cli.init;

import io.keyflow.runtime.security.CertificateRoles;
import io.keyflow.runtime.security.TlsCredentials;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own certificate authority, with P-256 keys. */
record CertificateAuthority(X509CertificateHolder certificate, PrivateKey privateKey) {
  static final Duration AUTHORITY_VALIDITY = Duration.ofDays(3650);
  static final Duration NODE_VALIDITY = Duration.ofDays(820);

  /** The role and the host names of a node's certificate. */
  record NodeIdentity(X500Name subject, GeneralNames hosts) {
    /** Each of {@code hosts} is a DNS name, a wildcard or an IP address. */
    static NodeIdentity create(List<String> hosts, boolean isWorkerOnly) {
      return new NodeIdentity(
          new X500Name(
              "CN=Keyflow node" + (isWorkerOnly ? "," + CertificateRoles.WORKER_ATTRIBUTE : "")),
          new GeneralNames(
              hosts.stream()
                  .distinct()
                  .map(
                      host ->
                          new GeneralName(
                              IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                              host))
                  .toArray(GeneralName[]::new)));
    }

    static NodeIdentity extractFrom(X509CertificateHolder certificate) throws IOException {
      GeneralNames hosts =
          GeneralNames.fromExtensions(
              certificate.getExtensions(), Extension.subjectAlternativeName);
      if (hosts == null) {
        throw new IOException(
            "The certificate of %s has no subject alternative name"
                .formatted(certificate.getSubject()));
      }
      return new NodeIdentity(certificate.getSubject(), hosts);
    }

    boolean isWorkerOnly() {
      return subject.toString().contains(CertificateRoles.WORKER_ATTRIBUTE);
    }
  }

  /** Each authority has its own name, because some clients select an issuer by name alone. */
  static CertificateAuthority create() throws GeneralSecurityException, IOException {
    KeyPair keyPair = generateKeyPair();
    var name = new X500Name("CN=Keyflow cluster CA %08x".formatted(new SecureRandom().nextInt()));
    return new CertificateAuthority(
        signCertificate(
            startCertificate(name, name, keyPair.getPublic(), AUTHORITY_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
            keyPair.getPrivate()),
        keyPair.getPrivate());
  }

  /** Returns the one of {@code certificates} to which {@code privateKey} belongs. */
  static CertificateAuthority selectByKey(
      List<X509CertificateHolder> certificates, PrivateKey privateKey) throws IOException {
    for (X509CertificateHolder certificate : certificates) {
      PublicKey publicKey =
          new JcaPEMKeyConverter().getPublicKey(certificate.getSubjectPublicKeyInfo());
      if (TlsCredentials.isKeyPair(publicKey, privateKey)) {
        return new CertificateAuthority(certificate, privateKey);
      }
    }
    throw new IOException("The authority's key matches none of the authorities' certificates");
  }

  boolean isIssuerOf(X509CertificateHolder issued) {
    return issued.getIssuer().equals(certificate.getSubject());
  }

  static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  /** Issues a certificate for both servers and clients. */
  X509CertificateHolder issueCertificate(
      NodeIdentity identity, PublicKey publicKey, Duration validity)
      throws GeneralSecurityException, IOException {
    return signCertificate(
        startCertificate(certificate.getSubject(), identity.subject(), publicKey, validity)
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate))
            .addExtension(Extension.subjectAlternativeName, false, identity.hosts())
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(
                    new KeyPurposeId[] {
                      KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                    })),
        privateKey);
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Name issuer, X500Name subject, PublicKey publicKey, Duration validity)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(Duration.ofDays(1))),
            Date.from(now.plus(validity)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static X509CertificateHolder signCertificate(
      X509v3CertificateBuilder builder, PrivateKey key) throws GeneralSecurityException {
    try {
      return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }
}
