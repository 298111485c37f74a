package io.keyflow.cli.rejected;

import picocli.CommandLine.Command;

/** {@code keyflow rejected}. */
@Command(
    name = "rejected",
    description = "Manages rejected records, held events and output that a sink refuses.",
    subcommands = {
      ListCommand.class,
      ChangeCommand.Resubmit.class,
      ChangeCommand.Delete.class,
      ChangeCommand.SetAside.class
    })
public final class RejectedCommand {}
