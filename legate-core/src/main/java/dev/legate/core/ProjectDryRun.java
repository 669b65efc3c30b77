package dev.legate.core;

import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Refusal.Code;
import java.util.Optional;

/** Evaluates a project's command as its owner would, without changing the stored state. */
public record ProjectDryRun(ProjectView view, CommandResult result) {
  /** Returns the state after {@code command} and its result, or empty if it would be refused. */
  public static Optional<ProjectDryRun> evaluateCommand(ProjectView view, Command command) {
    return evaluateAtSite(
        view,
        view.site(),
        command.toBuilder()
            .setProjectId(view.projectId())
            .setFormatVersion(FormatVersion.CURRENT)
            .build());
  }

  private static Optional<ProjectDryRun> evaluateAtSite(
      ProjectView view, String site, Command command) {
    CommandContext context =
        new CommandContext(
            ReadSets.openScratchTables(view),
            site,
            /* shardId= */ 0,
            command,
            ChangeAppliers::apply);
    try {
      CommandHandlers.handle(context);
      return Optional.of(new ProjectDryRun(context.view(), context.result().build()));
    } catch (RefusedException e) {
      return e.getCode() == Code.NOT_OWNER && site.equals(view.site())
          ? evaluateAtSite(view, e.getRefusal().getOwner(), command)
          : Optional.empty();
    } catch (InvariantViolationException e) {
      // The owner's next review number is unknown here if its records arrived early.
      return Optional.empty();
    }
  }
}
