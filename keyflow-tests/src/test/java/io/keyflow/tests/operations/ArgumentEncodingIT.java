package io.keyflow.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.tests.process.KeyflowProgram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts no cluster: the error for an unknown command quotes the decoded argument. */
class ArgumentEncodingIT {
  @ParameterizedTest
  @ValueSource(strings = {"", "C", "xx_XX.UTF-8"})
  void decodesUtf8WithoutAUtf8Locale(String locale) throws Exception {
    assertThat(runWithArgument(locale, "Zo\\303\\253")).contains("'Zoë'");
  }

  @Test
  void refusesBytesThatItCannotDecode() throws Exception {
    assertThat(runWithArgument("", "Zo\\353")).contains("not valid in the locale's encoding");
  }

  /** The shell creates the bytes, because this JVM would encode them by its own locale. */
  private static String runWithArgument(String locale, String printfFormat) throws Exception {
    ProcessBuilder builder = KeyflowProgram.createProcessBuilder();
    String launcher = builder.command().getFirst();
    builder.command("sh", "-c", "exec \"$0\" \"$(printf \"$1\")\"", launcher, printfFormat);
    builder.environment().keySet().removeIf(name -> name.matches("LANG.*|LC_.*"));
    builder.environment().put("LANG", locale);
    return KeyflowProgram.runProcess(builder).output();
  }
}
