package io.keyflow.tests.connectors;

import io.keyflow.api.connector.Source;
import io.keyflow.connectors.Connectors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;

/** Logs in with only a node's class path. {@link LoginIT} runs this source file. */
final class LoginProbe {
  private LoginProbe() {}

  /**
   * The arguments are {@code aws} and profiles, or {@code kafka} and files of client properties.
   */
  public static void main(String[] arguments) throws IOException {
    for (String argument : List.of(arguments).subList(1, arguments.length)) {
      System.out.println(
          Path.of(argument).getFileName()
              + ": "
              + (arguments[0].equals("aws")
                  ? resolveAccessKey(argument)
                  : readEndOffset(Path.of(argument))));
    }
  }

  private static String resolveAccessKey(String profile) {
    AwsCredentialsProvider provider =
        switch (profile) {
          case "environment-web-identity" -> WebIdentityTokenFileCredentialsProvider.create();
          case "environment-container" -> ContainerCredentialsProvider.builder().build();
          default -> ProfileCredentialsProvider.create(profile);
        };
    return provider.resolveCredentials().accessKeyId();
  }

  /** Uses both Kafka's admin client and the source's own connections. */
  private static String readEndOffset(Path propertiesFile) throws IOException {
    Map<String, String> properties = new HashMap<>();
    Files.readAllLines(propertiesFile)
        .forEach(line -> properties.put(line.split("=", 2)[0], line.split("=", 2)[1]));
    Source source = Connectors.createSource("kafka:scans", properties, false);
    try (var enumerator = source.createEnumerator();
        var reader = source.createReader()) {
      reader.assignSplits(enumerator.discoverSplits());
      while (reader.getKnownEndOffset(0) < 0) {
        reader.poll(Duration.ofMillis(50), null);
      }
      return "end offset " + reader.getKnownEndOffset(0);
    }
  }
}
