package io.keyflow.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.cli.CommandException;
import io.keyflow.cli.Polling;
import io.keyflow.cli.admin.ClusterOptions;
import io.keyflow.client.Answer;
import io.keyflow.client.KeyflowClient;
import io.keyflow.client.KeyflowException;
import io.keyflow.client.StateView;
import io.keyflow.runtime.SafeText;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keyflow get}. */
@Command(
    name = "get",
    description = "Reads keys from their owners and prints one JSON envelope per line.")
public final class GetCommand implements Runnable {
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Parameters(arity = "1..*", paramLabel = "KEY")
  private List<String> keys = new ArrayList<>();

  @Option(names = "--view", paramLabel = "NAME", description = "Default: the job's first view.")
  private String view = "";

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long to retry. Default: 15s.")
  private Duration timeout = Duration.ofSeconds(15);

  @Option(names = "--follow", description = "Also prints each change, until it is interrupted.")
  private boolean followsChanges;

  @Override
  public void run() {
    try (KeyflowClient client = clusterOptions.resolveAccess().createClient()) {
      StateView<String> stateView = client.getRawView(view);
      List<Answer<String>> answers = stateView.getAll(keys, timeout);
      if (followsChanges) {
        keys.forEach(key -> stateView.subscribe(key, GetCommand::printAnswer));
        Polling.waitUntil(ChronoUnit.CENTURIES.getDuration(), System.out::checkError);
      } else {
        answers.forEach(GetCommand::printAnswer);
      }
    } catch (KeyflowException | IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    }
  }

  private static void printAnswer(Answer<String> answer) {
    System.out.println(SafeText.escapeControls(new String(answer.getEnvelope(), UTF_8)));
  }
}
