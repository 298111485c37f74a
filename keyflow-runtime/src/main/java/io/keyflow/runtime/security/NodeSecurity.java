package io.keyflow.runtime.security;

import io.keyflow.runtime.config.SecurityConfig;
import java.util.List;
import java.util.Optional;

/** A node's TLS contexts and accepted client tokens. Immutable. */
public final class NodeSecurity {
  /** No TLS, and every client has {@link Permission#ADMIN}. */
  public static final NodeSecurity DISABLED =
      new NodeSecurity(Optional.empty(), List.of(), List.of());

  private final Optional<TlsContexts> tls;
  private final List<String> readDigests;
  private final List<String> adminDigests;

  private NodeSecurity(
      Optional<TlsContexts> tls, List<String> readTokens, List<String> adminTokens) {
    this.tls = tls;
    this.readDigests = readTokens.stream().map(TokenFile::convertToDigest).toList();
    this.adminDigests = adminTokens.stream().map(TokenFile::convertToDigest).toList();
  }

  /** Reads the files that {@code config} names. */
  public static NodeSecurity load(SecurityConfig config) {
    if (!config.isEnabled()) {
      return DISABLED;
    }
    return new NodeSecurity(
        Optional.of(TlsContexts.load(config)),
        TokenFile.readTokens(config.readTokenFile().orElseThrow()),
        TokenFile.readTokens(config.adminTokenFile().orElseThrow()));
  }

  /** Returns the same TLS contexts, with {@code readToken} as the only accepted token. */
  public NodeSecurity withOnlyToken(String readToken) {
    return new NodeSecurity(tls, List.of(readToken), List.of());
  }

  public boolean isEnabled() {
    return tls.isPresent();
  }

  public Optional<TlsContexts> getTls() {
    return tls;
  }

  /**
   * Returns the permission of a client that presents {@code token}; empty text stands for no token.
   */
  public Permission authenticate(String token) {
    if (!isEnabled()) {
      return Permission.ADMIN;
    }
    // The time of a comparison between digests reveals nothing about a token.
    String digest = TokenFile.computeDigest(token);
    if (adminDigests.contains(digest)) {
      return Permission.ADMIN;
    }
    return readDigests.contains(digest) ? Permission.READ : Permission.NONE;
  }
}
