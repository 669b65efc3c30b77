package dev.legate.server.git;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;

/** Supports {@code git fetch --deepen}, which JGit lacks, by converting it to an absolute depth. */
final class RelativeDepth {
  static final String ARGUMENT = "deepen-relative";

  private RelativeDepth() {}

  /**
   * Returns {@code command} with a depth that extends the client's deepest boundary as requested.
   */
  static FetchCommand toAbsolute(FetchCommand command, ObjectReader reader) throws IOException {
    long boundaryDepth = findBoundaryDepth(command, reader);
    List<String> arguments = new ArrayList<>(command.arguments());
    arguments.removeIf(argument -> argument.equals(ARGUMENT) || argument.startsWith("deepen "));
    for (String depth : command.listValues("deepen")) {
      arguments.addFirst("deepen " + Ints.saturatedCast(boundaryDepth + Integer.parseInt(depth)));
    }
    return new FetchCommand(command.name(), arguments);
  }

  private static int findBoundaryDepth(FetchCommand command, ObjectReader reader)
      throws IOException {
    Set<String> boundary = new HashSet<>(command.listValues("shallow"));
    try (RevWalk walk = new RevWalk(reader)) {
      walk.setRetainBody(false);
      Set<RevCommit> visited = new HashSet<>();
      for (String id : command.listValues("want")) {
        if (walk.peel(walk.parseAny(ObjectId.fromString(id))) instanceof RevCommit commit) {
          visited.add(commit);
        }
      }
      int boundaryDepth = 0;
      List<RevCommit> level = List.copyOf(visited);
      for (int depth = 1; !level.isEmpty(); depth++) {
        List<RevCommit> nextLevel = new ArrayList<>();
        for (RevCommit commit : level) {
          walk.parseHeaders(commit);
          if (!boundary.contains(commit.name())) {
            for (RevCommit parent : commit.getParents()) {
              if (visited.add(parent)) {
                nextLevel.add(parent);
              }
            }
          }
        }
        boundaryDepth = depth;
        level = nextLevel;
      }
      return boundaryDepth;
    }
  }
}
