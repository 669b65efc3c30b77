package dev.legate.cli;

import dev.legate.cli.catalog.OrganizationCommand;
import dev.legate.cli.catalog.ProjectCommand;
import dev.legate.cli.catalog.ReleaseCommand;
import dev.legate.cli.catalog.RulesetCommand;
import dev.legate.cli.catalog.TeamCommand;
import dev.legate.cli.catalog.UserCommand;
import dev.legate.cli.client.TerminalText;
import dev.legate.cli.cluster.BackupCommand;
import dev.legate.cli.cluster.CertificateCommand;
import dev.legate.cli.cluster.NodeCommand;
import dev.legate.cli.installation.ConfigureCommand;
import dev.legate.cli.local.LocalCommand;
import dev.legate.cli.review.ReviewCommand;
import dev.legate.cli.site.LeaseCommand;
import dev.legate.cli.site.SiteCommand;
import dev.legate.core.RefusedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code legate} command. Exits with 0 on success, 1 on failure and 2 on a usage error. */
@Command(
    name = "legate",
    description = "Git hosting and code review that accepts writes at a nearby replica site.",
    version = "legate 0.1.0",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      ProjectCommand.class,
      ReviewCommand.class,
      ReleaseCommand.class,
      UserCommand.class,
      OrganizationCommand.class,
      TeamCommand.class,
      RulesetCommand.class,
      LeaseCommand.class,
      SiteCommand.class,
      ServerCommand.class,
      NodeCommand.class,
      BackupCommand.class,
      ConfigureCommand.class,
      CertificateCommand.class,
      LocalCommand.class,
      HelpCommand.class,
    })
public final class LegateCommand {
  private LegateCommand() {}

  public static void main(String[] arguments) {
    // The JVM decodes arguments in the locale's charset, and replaces the bytes that it cannot.
    if (Stream.of(arguments).anyMatch(argument -> argument.contains("\uFFFD"))) {
      System.err.println(
          "error: an argument is not valid in the locale's charset; use a UTF-8 locale, such as LC_ALL=C.UTF-8");
      System.exit(CommandLine.ExitCode.USAGE);
    }
    System.exit(
        Stream.of(arguments)
            .findFirst()
            .flatMap(LegateCommand::createForSubcommand)
            .orElseGet(LegateCommand::createCommandLine)
            .execute(arguments));
  }

  /** Returns a command line whose output and error writers the caller may replace. */
  public static CommandLine createCommandLine() {
    return configureParser(new CommandLine(new LegateCommand()));
  }

  /** Registers only the subcommand {@code name}, because picocli reflects on all that it has. */
  private static Optional<CommandLine> createForSubcommand(String name) {
    Command root = LegateCommand.class.getAnnotation(Command.class);
    CommandSpec spec =
        CommandSpec.create()
            .name(root.name())
            .version(root.version())
            .mixinStandardHelpOptions(true)
            .scopeType(root.scope());
    return Stream.of(root.subcommands())
        .filter(type ->
            !type.equals(HelpCommand.class)
                && type.getAnnotation(Command.class).name().equals(name))
        .findFirst()
        .map(type -> configureParser(new CommandLine(spec).addSubcommand(type)));
  }

  private static CommandLine configureParser(CommandLine commandLine) {
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(LegateCommand::reportFailure);
  }

  /** Prints an expected failure as one line. Anything else is a bug and keeps its stack trace. */
  private static int reportFailure(Exception exception, CommandLine command, ParseResult result)
      throws Exception {
    String message =
        switch (exception) {
          case CommandException e -> e.getMessage();
          case RefusedException e -> e.getMessage();
          case UncheckedIOException e -> String.valueOf(e.getCause());
          case IOException e -> e.toString();
          default -> throw exception;
        };
    command.getErr().println(TerminalText.removeControlCharacters("error: " + message));
    return result.commandSpec().exitCodeOnExecutionException();
  }
}
