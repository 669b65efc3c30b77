package dev.legate.core.imports;

import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.MirrorState;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.ref.RefNames;

/** Keeps a project read-only for everyone but its import, while it mirrors another host. */
public final class Mirrors {
  private static final String SUBJECT = "the state of a mirror";

  private Mirrors() {}

  public static boolean isReadOnly(ProjectView project) {
    MirrorState state = project.state().getMirror();
    return state == MirrorState.MIRROR_STARTING || state == MirrorState.MIRROR_ACTIVE;
  }

  /**
   * Returns whether an import may make {@code update} whatever a rule says: in a mirror, or as a
   * fast-forward of a branch that it last wrote, whose imported rule may exclude administrators.
   */
  public static boolean ignoresProtection(CommandContext context, RefUpdate update) {
    return context.command().getPush().getImported()
        && (context.view().state().getMirror() == MirrorState.MIRROR_ACTIVE
            || (update.getFastForward()
                && RefNames.isBranch(update.getName())
                && context
                    .view()
                    .refs()
                    .streamHistoryBackward(update.getName())
                    .limit(1)
                    .anyMatch(RefHistoryEntry::getImported)));
  }

  public static void setState(CommandContext context, MirrorState state) {
    context.requirePrimary(SUBJECT);
    if (state != context.view().state().getMirror()) {
      context.emit(Change.newBuilder().setMirror(state));
    }
  }

  public static void apply(ChangeContext context, MirrorState state) {
    context.checkFromPrimary(SUBJECT);
    context.updateState(project -> project.setMirror(state));
  }

  /** Refuses a command that would make a mirror differ from its source. */
  public static void checkCommand(CommandContext context) {
    if (isUserWrite(context.command()) && isReadOnly(context.view())) {
      throw new RefusedException(
          Code.PROJECT_CLOSED,
          "the project is a read-only mirror until its import is finished; use the old host");
    }
  }

  private static boolean isUserWrite(Command command) {
    ReviewCommand review = command.getReview();
    return switch (command.getKindCase()) {
      case PUSH -> !command.getPush().getImported();
      case REVIEW ->
          !review.hasPurgeRevision()
              && !review.hasPublishFacts()
              && !review.hasStoreMergePreviewId();
      case LOCK_LFS_PATH, WRITE_DRAFT -> true;
      default -> false;
    };
  }
}
