package io.keyflow.cli;

import static java.util.Objects.requireNonNull;

import io.keyflow.cli.admin.CheckpointsCommand;
import io.keyflow.cli.admin.CoordinatorsCommand;
import io.keyflow.cli.admin.DrainCommand;
import io.keyflow.cli.admin.FeatureLevelCommand;
import io.keyflow.cli.admin.HistoryCommand;
import io.keyflow.cli.admin.StatusCommand;
import io.keyflow.cli.admin.WaitCommand;
import io.keyflow.cli.data.GetCommand;
import io.keyflow.cli.data.ProduceCommand;
import io.keyflow.cli.deploy.DeployCommand;
import io.keyflow.cli.init.CredentialsCommand;
import io.keyflow.cli.init.InitCommand;
import io.keyflow.cli.local.LocalCommand;
import io.keyflow.cli.logging.EscapingLogProvider;
import io.keyflow.cli.node.CoordinatorCommand;
import io.keyflow.cli.node.WorkerCommand;
import io.keyflow.cli.rejected.RejectedCommand;
import io.keyflow.cli.savepoint.InspectCommand;
import io.keyflow.cli.savepoint.RestoreCommand;
import io.keyflow.cli.savepoint.ResumeCommand;
import io.keyflow.cli.savepoint.SavepointCommand;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.runtime.SafeText;
import io.keyflow.runtime.config.ConfigException;
import io.keyflow.runtime.config.SettingValues;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ServiceLoader;
import java.util.stream.Collectors;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ScopeType;

/** The root of the command line. */
@Command(
    name = "keyflow",
    description = "A stream processor whose live keyed state clients read directly.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    usageHelpAutoWidth = true,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {"0:Success", "1:The operation failed", "2:Invalid arguments or configuration"},
    subcommands = {
      LocalCommand.class,
      InitCommand.class,
      CredentialsCommand.class,
      CoordinatorCommand.class,
      WorkerCommand.class,
      GetCommand.class,
      ProduceCommand.class,
      StatusCommand.class,
      HistoryCommand.class,
      CheckpointsCommand.class,
      DrainCommand.class,
      CoordinatorsCommand.class,
      WaitCommand.class,
      FeatureLevelCommand.class,
      RejectedCommand.class,
      DeployCommand.class,
      SavepointCommand.class,
      RestoreCommand.class,
      ResumeCommand.class,
      InspectCommand.class,
      CommandLine.HelpCommand.class
    })
public final class KeyflowCommand {
  /** What the JVM substitutes for bytes that it cannot decode. */
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private KeyflowCommand() {}

  public static void main(String[] arguments) {
    EscapingLogProvider.installProvider();
    AddressCache.limitCacheDuration();
    for (String argument : arguments) {
      if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0) {
        System.err.printf(
            "Error: An argument is not valid in the locale's encoding %s, or has the character U+FFFD. Set LC_ALL to an installed locale with the arguments' encoding, such as C.UTF-8.%n",
            System.getProperty("native.encoding"));
        System.exit(ExitCode.USAGE);
      }
    }
    int exitCode = createCommandLine().execute(arguments);
    if (exitCode == ExitCode.OK && System.out.checkError()) {
      System.err.println(
          "Error: The command has run, but its standard output could not be written.");
      exitCode = ExitCode.SOFTWARE;
    }
    System.exit(exitCode);
  }

  public static CommandLine createCommandLine() {
    var commandLine = new CommandLine(new KeyflowCommand());
    commandLine
        .getCommandSpec()
        .version(
            "keyflow "
                + requireNonNull(KeyflowCommand.class.getPackage()).getImplementationVersion());
    ServiceLoader.load(Subcommand.class).forEach(commandLine::addSubcommand);
    return commandLine
        .addSubcommand("completion", new AutoComplete.GenerateCompletion())
        .registerConverter(Duration.class, SettingValues::parseDuration)
        .registerConverter(NodeAddress.class, NodeAddress::parse)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler((exception, command, _) -> reportFailure(exception, command));
  }

  private static int reportFailure(Exception exception, CommandLine command) {
    // Only the first line starts in the first column, so that quoted text cannot pass for another
    // error.
    String message =
        switch (exception) {
          case ConfigException _, CommandException _, UncheckedIOException _ ->
              String.valueOf(exception.getMessage())
                  .lines()
                  .map(SafeText::escapeLine)
                  .collect(Collectors.joining("\n  "));
          default -> SafeText.formatStackTrace(exception);
        };
    command.getErr().println("Error: " + message);
    return exception instanceof ConfigException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }
}
