package dev.legate.server.web.review;

import com.google.protobuf.ByteString;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.LocalWrite;
import dev.legate.federation.Federation;
import dev.legate.server.diff.FileDiff;
import dev.legate.server.diff.TreeDiff;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The files that each user has marked as viewed, stored at the local site only. A mark records the
 * file's content and mode, so it holds in every revision that leaves them unchanged.
 */
public final class ViewedFiles {
  private final Federation federation;

  public ViewedFiles(Federation federation) {
    this.federation = federation;
  }

  Set<String> listViewedPaths(ReviewContext context, TreeDiff diff) {
    String prefix = formatKeyPrefix(context);
    Map<String, ByteString> marks = context.snapshot().project().local().list(prefix);
    Set<String> paths = new HashSet<>();
    for (FileDiff file : diff.files()) {
      ByteString mark = marks.get(prefix + file.path());
      if (mark != null && mark.equals(formatVersion(file))) {
        paths.add(file.path());
      }
    }
    return paths;
  }

  void setViewed(ReviewContext context, FileDiff file, boolean viewed) {
    LocalMutation.Builder mutation =
        LocalMutation.newBuilder().setKey(formatKeyPrefix(context) + file.path());
    if (viewed) {
      mutation.setValue(formatVersion(file));
    }
    RefusedException.requireAccepted(
        federation.execute(
            context
                .access()
                .newCommand("")
                .setLocalWrite(LocalWrite.newBuilder().addMutations(mutation))
                .build()));
  }

  private static ByteString formatVersion(FileDiff file) {
    return ByteString.copyFromUtf8(file.change().newMode() + " " + file.change().newId().name());
  }

  private static String formatKeyPrefix(ReviewContext context) {
    return "viewed/" + context.access().principal().id() + "/" + context.number() + "/";
  }
}
