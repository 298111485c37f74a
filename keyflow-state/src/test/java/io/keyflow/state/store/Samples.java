package io.keyflow.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;

/** Reads the annotated samples of the stored formats. */
final class Samples {
  private Samples() {}

  static byte[] readSample(String name) {
    try (InputStream input =
        requireNonNull(Samples.class.getResourceAsStream("/samples/" + name + ".hex"))) {
      return HexFormat.of()
          .parseHex(new String(input.readAllBytes(), UTF_8).replaceAll("#.*|\\s", ""));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
