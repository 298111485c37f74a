package io.keyflow.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toUnmodifiableSet;

import io.keyflow.runtime.config.ConfigException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/** A file that holds one client token, or its digest, per line. Immutable. */
public final class TokenFile {
  private static final String DIGEST_PREFIX = "sha256:";
  private static final String DIGEST_PATTERN = DIGEST_PREFIX + "[0-9a-f]{64}";
  private static final int MIN_TOKEN_LENGTH = 16;

  private final Path path;
  private final List<String> lines;
  private final Set<String> digests;

  /** Error messages never contain the file's content. */
  TokenFile(CredentialFile file) {
    path = file.path();
    lines = file.content().lines().map(String::strip).filter(line -> !line.isEmpty()).toList();
    if (lines.isEmpty()
        || lines.stream()
            .anyMatch(line -> line.length() < MIN_TOKEN_LENGTH || !line.matches("\\p{Graph}+"))) {
      throw new ConfigException(
          "Token file %s must have one token per line, each of at least %d printable ASCII characters"
              .formatted(file, MIN_TOKEN_LENGTH));
    }
    if (lines.stream()
        .anyMatch(line -> line.startsWith(DIGEST_PREFIX) && !line.matches(DIGEST_PATTERN))) {
      throw new ConfigException(
          "Token file %s has an invalid digest, expected %s and 64 lowercase hexadecimal digits"
              .formatted(file, DIGEST_PREFIX));
    }
    digests = lines.stream().map(TokenFile::convertToDigest).collect(toUnmodifiableSet());
  }

  /** Returns at least one token. */
  public static List<String> readTokens(Path file) {
    return new TokenFile(CredentialFile.readFile(file)).lines;
  }

  Set<String> getDigests() {
    return digests;
  }

  /** Throws a {@link ConfigException} if this file ends inside a token of {@code previous}. */
  void checkReplacementOf(TokenFile previous) {
    String lastLine = lines.getLast();
    if (!previous.lines.contains(lastLine)
        && previous.lines.stream().anyMatch(line -> line.startsWith(lastLine))) {
      throw new ConfigException(
          "Token file %s is truncated: its last line is the start of an accepted token"
              .formatted(path));
    }
  }

  /** Returns the line that lets a node verify the token of {@code line}, but not present it. */
  public static String convertToDigest(String line) {
    return line.matches(DIGEST_PATTERN) ? line : computeDigest(line);
  }

  static String computeDigest(String token) {
    try {
      return DIGEST_PREFIX
          + HexFormat.of()
              .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }
}
