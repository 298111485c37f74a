package io.keyflow.coordinator.raft;

import io.keyflow.runtime.security.NodeSecurity;
import io.keyflow.runtime.security.TlsCredentials;
import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/**
 * Presents the node's present certificate in each handshake, because Ratis builds its TLS contexts
 * once. A handshake fetches the chain and the key separately, so an alias names one version of
 * both. Thread-safe.
 */
final class ReloadingKeyManager extends X509ExtendedKeyManager {
  private static final int RETAINED_VERSION_COUNT = 2;

  private final NodeSecurity security;
  private final SequencedMap<String, TlsCredentials> versionsByAlias = new LinkedHashMap<>();
  private long versionNumber;

  ReloadingKeyManager(NodeSecurity security) {
    this.security = security;
  }

  @Override
  public @Nullable String chooseEngineClientAlias(
      String[] keyTypes, Principal @Nullable [] issuers, @Nullable SSLEngine engine) {
    return chooseAlias(keyTypes);
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String keyType, Principal @Nullable [] issuers, @Nullable SSLEngine engine) {
    return chooseAlias(keyType);
  }

  @Override
  public @Nullable String chooseClientAlias(
      String[] keyTypes, Principal @Nullable [] issuers, @Nullable Socket socket) {
    return chooseAlias(keyTypes);
  }

  @Override
  public @Nullable String chooseServerAlias(
      String keyType, Principal @Nullable [] issuers, @Nullable Socket socket) {
    return chooseAlias(keyType);
  }

  @Override
  public String @Nullable [] getClientAliases(String keyType, Principal @Nullable [] issuers) {
    return getServerAliases(keyType, issuers);
  }

  @Override
  public String @Nullable [] getServerAliases(String keyType, Principal @Nullable [] issuers) {
    String alias = chooseAlias(keyType);
    return alias == null ? null : new String[] {alias};
  }

  @Override
  public synchronized X509Certificate @Nullable [] getCertificateChain(String alias) {
    TlsCredentials version = versionsByAlias.get(alias);
    return version == null ? null : version.getChain();
  }

  @Override
  public synchronized @Nullable PrivateKey getPrivateKey(String alias) {
    TlsCredentials version = versionsByAlias.get(alias);
    return version == null ? null : version.getPrivateKey();
  }

  private synchronized @Nullable String chooseAlias(String... keyTypes) {
    TlsCredentials present = security.getCredentials().orElseThrow();
    if (!versionsByAlias.containsValue(present)) {
      versionsByAlias.putLast("version-" + ++versionNumber, present);
      if (versionsByAlias.size() > RETAINED_VERSION_COUNT) {
        versionsByAlias.pollFirstEntry();
      }
    }
    return Arrays.asList(keyTypes).contains(present.getPrivateKey().getAlgorithm())
        ? "version-" + versionNumber
        : null;
  }
}
