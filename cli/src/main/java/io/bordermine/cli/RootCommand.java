package io.bordermine.cli;

import io.bordermine.cli.backup.BackupCommand;
import io.bordermine.cli.backup.RestoreCommand;
import io.bordermine.cli.client.CatalogCommand;
import io.bordermine.cli.client.CompareCommand;
import io.bordermine.cli.client.CountCommand;
import io.bordermine.cli.client.QueryCommand;
import io.bordermine.cli.client.RecommendCommand;
import io.bordermine.cli.client.RulesCommand;
import io.bordermine.cli.client.SavedCommand;
import io.bordermine.cli.client.SiteGroupCommand;
import io.bordermine.cli.client.StatusCommand;
import io.bordermine.cli.client.SubstitutesCommand;
import io.bordermine.cli.client.TrendCommand;
import io.bordermine.cli.client.WatchCommand;
import io.bordermine.cli.cluster.ClusterCommand;
import io.bordermine.cli.cluster.NodeCommand;
import io.bordermine.cli.ingest.AdoptCommand;
import io.bordermine.cli.ingest.IngestCommand;
import io.bordermine.cli.mine.MineCommand;
import io.bordermine.cli.removal.EraseCommand;
import io.bordermine.cli.removal.ExpireCommand;
import io.bordermine.cli.removal.RetainedCommand;
import io.bordermine.cli.workload.DemoCommand;
import io.bordermine.cli.workload.GenerateCommand;
import io.bordermine.cli.workload.ReplayCommand;
import io.bordermine.runtime.Release;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** Parses any command line with picocli. */
@Command(
    name = "bordermine",
    description = "Keeps the frequent itemsets of many sites current.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = RootCommand.VersionProvider.class)
final class RootCommand {
  private static final List<Class<?>> COMMANDS =
      List.of(
          IngestCommand.class,
          ExpireCommand.class,
          AdoptCommand.class,
          EraseCommand.class,
          RetainedCommand.class,
          QueryCommand.class,
          RulesCommand.class,
          RecommendCommand.class,
          CompareCommand.class,
          SubstitutesCommand.class,
          TrendCommand.class,
          CountCommand.class,
          WatchCommand.class,
          StatusCommand.class,
          CatalogCommand.class,
          SiteGroupCommand.class,
          SavedCommand.class,
          MineCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          GenerateCommand.class,
          ReplayCommand.class,
          DemoCommand.class);

  private RootCommand() {}

  /** Runs one command line and returns its exit status. */
  static int runCommand(String... arguments) {
    return createCommandLine(arguments.length == 0 ? "" : arguments[0])
        .setCaseInsensitiveEnumValuesAllowed(true)
        // An item or a batch id may start with @.
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((failure, _) -> reportUsageError(failure))
        .setExecutionExceptionHandler((failure, _, _) -> Main.reportFailure(failure))
        .execute(arguments);
  }

  /** Registers only the named command if there is one: reflection on all of them slows startup. */
  private static CommandLine createCommandLine(String commandName) {
    var commandLine = new CommandLine(new RootCommand());
    for (Class<?> command : COMMANDS) {
      if (command.getAnnotation(Command.class).name().equals(commandName)) {
        return commandLine.addSubcommand(command);
      }
    }
    COMMANDS.forEach(commandLine::addSubcommand);
    return commandLine.addSubcommand(CommandLine.HelpCommand.class);
  }

  /** Lists subcommands but no options, which would scroll the message off the screen. */
  private static int reportUsageError(ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    PrintWriter errors = command.getErr();
    errors.println("error: " + failure.getMessage());
    UnmatchedArgumentException.printSuggestions(failure, errors);
    if (command.getSubcommands().isEmpty() || failure instanceof UnmatchedArgumentException) {
      errors.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    } else {
      command.usage(errors);
    }
    return CommandLine.ExitCode.USAGE;
  }

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"bordermine " + Release.CURRENT.name()};
    }
  }
}
