package io.keyflow.runtime.security;

import io.keyflow.runtime.config.SecurityConfig;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A node's present TLS credentials and accepted client tokens. Callers ask again for each
 * connection, because {@link CredentialMonitor} replaces them. The TLS files and each token file
 * are reloaded separately, so an invalid certificate does not keep a withdrawn token valid.
 *
 * <p>Thread ownership: one thread calls {@link #pollFiles}; any thread may read.
 */
public final class NodeSecurity {
  /** No TLS, and every client has {@link Permission#ADMIN}. */
  public static final NodeSecurity DISABLED =
      new NodeSecurity(Optional.empty(), List.of(), Set::of, Set::of);

  private final Optional<ReloadedValue<TlsCredentials>> tls;
  private final List<ReloadedValue<TokenFile>> tokenFiles;
  private final Supplier<Set<String>> readDigests;
  private final Supplier<Set<String>> adminDigests;
  private final List<Runnable> tokenListeners = new CopyOnWriteArrayList<>();

  private NodeSecurity(
      Optional<ReloadedValue<TlsCredentials>> tls,
      List<ReloadedValue<TokenFile>> tokenFiles,
      Supplier<Set<String>> readDigests,
      Supplier<Set<String>> adminDigests) {
    this.tls = tls;
    this.tokenFiles = tokenFiles;
    this.readDigests = readDigests;
    this.adminDigests = adminDigests;
  }

  /** Reads the files that {@code config} names. */
  public static NodeSecurity load(SecurityConfig config) {
    if (!config.isEnabled()) {
      return DISABLED;
    }
    var tls =
        new ReloadedValue<>(
            Stream.of(config.caFile(), config.certificateFile(), config.privateKeyFile())
                .map(Optional::orElseThrow)
                .toList(),
            files -> new TlsCredentials(files.get(0), files.get(1), files.get(2)));
    ReloadedValue<TokenFile> readTokens = loadTokens(config.readTokenFile().orElseThrow());
    ReloadedValue<TokenFile> adminTokens = loadTokens(config.adminTokenFile().orElseThrow());
    return new NodeSecurity(
        Optional.of(tls),
        List.of(readTokens, adminTokens),
        () -> readTokens.getValue().getDigests(),
        () -> adminTokens.getValue().getDigests());
  }

  /** Returns the same TLS credentials, with {@code readToken} as the only accepted token. */
  public NodeSecurity withOnlyToken(String readToken) {
    Set<String> digests = Set.of(TokenFile.convertToDigest(readToken));
    return new NodeSecurity(tls, List.of(), () -> digests, Set::of);
  }

  public boolean isEnabled() {
    return tls.isPresent();
  }

  public Optional<TlsCredentials> getCredentials() {
    return tls.map(ReloadedValue::getValue);
  }

  public Optional<TlsContexts> getTls() {
    return getCredentials().map(TlsCredentials::getContexts);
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
    if (adminDigests.get().contains(digest)) {
      return Permission.ADMIN;
    }
    return readDigests.get().contains(digest) ? Permission.READ : Permission.NONE;
  }

  /** Calls {@code listener}, which must not block, after each change of the accepted tokens. */
  public void addTokenListener(Runnable listener) {
    if (!tokenFiles.isEmpty()) {
      tokenListeners.add(listener);
    }
  }

  /**
   * Reads the files, and replaces the credentials whose files have changed and are valid.
   *
   * @param hosts the names under which peers and clients reach this node
   */
  void pollFiles(List<String> hosts, boolean isCoordinator) {
    tls.ifPresent(
        credentials ->
            credentials.pollFiles(
                (present, replacement) -> {
                  replacement.checkReplacementOf(present, hosts);
                  if (isCoordinator) {
                    replacement.checkCoordinatorRole();
                  }
                }));
    boolean haveTokensChanged = false;
    for (ReloadedValue<TokenFile> file : tokenFiles) {
      haveTokensChanged |=
          file.pollFiles((present, replacement) -> replacement.checkReplacementOf(present));
    }
    if (haveTokensChanged) {
      tokenListeners.forEach(Runnable::run);
    }
  }

  int getTokenCount() {
    return readDigests.get().size() + adminDigests.get().size();
  }

  /** Returns why any of the present files are not in use. */
  List<String> listReloadFailures() {
    return Stream.concat(tls.stream(), tokenFiles.stream())
        .flatMap(value -> value.getFailure().stream())
        .toList();
  }

  private static ReloadedValue<TokenFile> loadTokens(Path path) {
    return new ReloadedValue<>(List.of(path), files -> new TokenFile(files.getFirst()));
  }
}
