package dev.legate.server.email;

import com.google.protobuf.Int32Value;
import com.google.protobuf.Int64Value;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.LocalWrite;
import java.util.List;

/**
 * The first change in a project's log whose message may still be due. It is stored with the
 * project's site-local data, so a new leader continues from it.
 */
record EmailCursor(long position, int changeIndex) {
  private static final String POSITION_KEY = "email/position";
  private static final String CHANGE_INDEX_KEY = "email/change-index";

  static EmailCursor readCursor(ProjectView project) {
    return new EmailCursor(
        Messages.readLocal(project, POSITION_KEY, Int64Value.parser()).getValue(),
        Messages.readLocal(project, CHANGE_INDEX_KEY, Int32Value.parser()).getValue());
  }

  Command toCommand(long projectId, List<LocalMutation> otherMutations) {
    LocalWrite.Builder write =
        LocalWrite.newBuilder()
            .addAllMutations(otherMutations)
            .addMutations(
                LocalEntries.putValue(POSITION_KEY, Int64Value.of(position).toByteString()))
            .addMutations(
                LocalEntries.putValue(CHANGE_INDEX_KEY, Int32Value.of(changeIndex).toByteString()));
    return Command.newBuilder().setProjectId(projectId).setLocalWrite(write).build();
  }
}
