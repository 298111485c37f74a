package io.keyflow.runtime.security;

import io.netty.util.NetUtil;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * The role in a node's certificate. One without {@link #WORKER_ATTRIBUTE} in its subject, such as
 * those of release 0.1.0, is valid for both roles.
 */
public final class CertificateRoles {
  public static final String WORKER_ATTRIBUTE = "OU=keyflow-worker";

  /** The types of subject alternative names in RFC 5280. */
  private static final int DNS_NAME_TYPE = 2;

  private static final int IP_ADDRESS_TYPE = 7;

  private CertificateRoles() {}

  public static boolean isWorkerOnly(X509Certificate certificate) {
    return listSubjectAttributes(certificate).stream().anyMatch(WORKER_ATTRIBUTE::equalsIgnoreCase);
  }

  /** Returns whether the peer of {@code session} may act as a coordinator. */
  public static boolean isCoordinator(SSLSession session) {
    try {
      return !isWorkerOnly((X509Certificate) session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException _) {
      return false;
    }
  }

  /** Returns whether the peer of {@code session} has a certificate for one of {@code hosts}. */
  public static boolean coversAnyHost(SSLSession session, List<String> hosts) {
    try {
      var certificate = (X509Certificate) session.getPeerCertificates()[0];
      return hosts.stream().anyMatch(host -> coversHost(certificate, host));
    } catch (SSLPeerUnverifiedException _) {
      return false;
    }
  }

  static boolean coversHost(X509Certificate certificate, String host) {
    try {
      return listHostNames(certificate).stream().anyMatch(name -> matchesHost(name, host));
    } catch (CertificateParsingException _) {
      return false;
    }
  }

  private static List<String> listSubjectAttributes(X509Certificate certificate) {
    return List.of(certificate.getSubjectX500Principal().getName().split("[,+]"));
  }

  /** As in the JDK's check of a server, the common name counts only without a DNS name. */
  private static List<String> listHostNames(X509Certificate certificate)
      throws CertificateParsingException {
    List<String> names = new ArrayList<>(listAlternativeNames(certificate, DNS_NAME_TYPE));
    if (names.isEmpty()) {
      listSubjectAttributes(certificate).stream()
          .filter(attribute -> attribute.startsWith("CN="))
          .forEach(attribute -> names.add(attribute.substring("CN=".length())));
    }
    names.addAll(listAlternativeNames(certificate, IP_ADDRESS_TYPE));
    return names;
  }

  private static List<String> listAlternativeNames(X509Certificate certificate, int type)
      throws CertificateParsingException {
    return Stream.ofNullable(certificate.getSubjectAlternativeNames())
        .flatMap(Collection::stream)
        .filter(name -> name.getFirst().equals(type))
        .map(name -> String.valueOf(name.get(1)))
        .toList();
  }

  private static boolean matchesHost(String name, String host) {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    if (address != null) {
      return Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(name));
    }
    return host.matches("(?i)" + Pattern.quote(name).replace("*", "\\E[^.]*\\Q") + "\\.?");
  }
}
