package io.keyflow.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SafeTextTest {
  @Test
  void escapesEveryCharacterThatEndsALineOrControlsATerminal() {
    String key = new String(new int[] {'a', '\n', '\r', 0x1b, 0x9b, 0x2028, 0x202e, 0xe9}, 0, 8);

    String escaped = SafeText.escapeLine(key);

    assertThat(escaped).isEqualTo("a\\n\\u000d\\u001b\\u009b\\u2028\\u202e" + (char) 0xe9);
    assertThat(SafeText.escapeLine(escaped)).isEqualTo(escaped);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      at s3://ID:a/b+c@d@bucket/prefix | at s3://***@bucket/prefix
      https://host/a?X-Amz-Signature=abc&part=1 | https://host/a?X-Amz-Signature=***&part=1
      required username="u" password="a b"; | required username="u" password=***;
      http://host:9000/bucket failed in Job@1f | http://host:9000/bucket failed in Job@1f
      Set security.token-file=PATH | Set security.token-file=PATH
      """)
  void masksOnlySecrets(String message, String expected) {
    assertThat(SafeText.maskSecrets(message)).isEqualTo(expected);
  }

  @Test
  void keepsEachMessageOfAStackTraceOnOneLine() {
    var failure =
        new IllegalStateException("key\nforged", new IOException("s3://ID:SECRET@bucket"));
    failure.addSuppressed(new IOException("value\nforged"));

    assertThat(SafeText.formatStackTrace(failure))
        .contains("key\\nforged\n\tat ", "\nCaused by: java.io.IOException: s3://***@bucket")
        .doesNotContain("\nforged", "SECRET");
  }
}
