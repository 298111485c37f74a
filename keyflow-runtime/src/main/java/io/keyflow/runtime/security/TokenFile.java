package io.keyflow.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.runtime.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;

/** Reads files that hold one client token, or its digest, per line. */
public final class TokenFile {
  private static final String DIGEST_PREFIX = "sha256:";
  private static final int MIN_TOKEN_LENGTH = 16;

  private TokenFile() {}

  /** Returns at least one token. Error messages never contain the file's content. */
  public static List<String> readTokens(Path file) {
    List<String> tokens;
    try {
      tokens =
          Files.readString(file)
              .replace("\uFEFF", "")
              .lines()
              .map(String::strip)
              .filter(line -> !line.isEmpty())
              .toList();
    } catch (IOException e) {
      throw new ConfigException("Cannot read token file %s: %s".formatted(file, e), e);
    }
    if (tokens.isEmpty()
        || tokens.stream()
            .anyMatch(
                token -> token.length() < MIN_TOKEN_LENGTH || !token.matches("\\p{Graph}+"))) {
      throw new ConfigException(
          "Token file %s must have one token per line, each of at least %d printable ASCII characters"
              .formatted(file, MIN_TOKEN_LENGTH));
    }
    return tokens;
  }

  /** Returns the line that lets a node verify the token of {@code line}, but not present it. */
  public static String convertToDigest(String line) {
    return line.matches(DIGEST_PREFIX + "[0-9a-f]{64}") ? line : computeDigest(line);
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
