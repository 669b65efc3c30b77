package dev.legate.server.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
import dev.legate.storage.Quarantine;
import dev.legate.storage.ingest.LfsPointer;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.treewalk.TreeWalk;

/**
 * Refuses a push that adds an LFS pointer without its object. git-lfs uploads nothing for commits
 * that a remote-tracking ref reaches, even if the site has never received them.
 */
final class LfsPointerCheck {
  private static final String OVERRIDE_OPTION = "allow-missing-lfs";
  private static final int MAX_CONFIG_BYTES = 64 << 10;

  /** Matches {@code lfs.url}, {@code lfs.pushurl} and their forms for one remote. */
  private static final Pattern URL_SETTING =
      Pattern.compile("(?im)^[ \\t]*+(?:lfs)?(?:push)?url[ \\t]*+=");

  private LfsPointerCheck() {}

  static void requireObjects(
      SiteLog cluster,
      Federation federation,
      ProjectView view,
      PushRequest request,
      Quarantine pushed)
      throws IOException {
    // An import compares the LFS objects itself, unless its user has chosen to skip them.
    if (request.options().contains(OVERRIDE_OPTION)
        || request.options().contains("import")
        || findMissing(view, pushed).isEmpty()
        || namesLfsServer(pushed, request.listTips())) {
      return;
    }
    receivePrimaryRecords(federation, view.projectId());
    // `view` can be older than the upload, which over SSH follows the start of the request.
    try (ProjectHandle current = cluster.read(view.projectId())) {
      Optional<LfsPointer> missing = findMissing(current.view(), pushed);
      if (missing.isPresent()) {
        throw new RefusedException(
            Code.INVALID,
            "%s lacks the LFS object %s; run `git lfs push --all REMOTE BRANCH` and push again, or add `-o %s` to push only the pointer; see git log --raw --find-object=%s"
                .formatted(
                    view.site(),
                    missing.get().oid(),
                    OVERRIDE_OPTION,
                    missing.get().blobId().name()));
      }
    }
  }

  /** Returns whether the {@code .lfsconfig} of one of {@code tips} selects where objects go. */
  private static boolean namesLfsServer(Quarantine pushed, List<ObjectId> tips) throws IOException {
    try (ObjectReader reader = pushed.newReader();
        RevWalk walk = new RevWalk(reader)) {
      for (ObjectId tip : tips) {
        if (walk.peel(walk.parseAny(tip)) instanceof RevCommit commit) {
          try (TreeWalk file = TreeWalk.forPath(reader, ".lfsconfig", commit.getTree())) {
            if (file != null
                && file.getFileMode(0).getObjectType() == Constants.OBJ_BLOB
                && hasUrl(reader.open(file.getObjectId(0)))) {
              return true;
            }
          }
        }
      }
      return false;
    }
  }

  private static boolean hasUrl(ObjectLoader config) throws IOException {
    return config.getSize() <= MAX_CONFIG_BYTES
        && URL_SETTING.matcher(new String(config.getCachedBytes(), UTF_8)).find();
  }

  /** A client's {@code lfs.url} can name the primary, whose record of the upload is in transit. */
  private static void receivePrimaryRecords(Federation federation, long projectId) {
    if (federation.isPrimary() || !federation.isConnected(federation.primary())) {
      return;
    }
    try {
      federation.receiveRecords(federation.primary(), projectId);
    } catch (RefusedException | OutcomeUnknownException _) {
      // The link has failed, so this site's own objects decide.
    }
  }

  private static Optional<LfsPointer> findMissing(ProjectView view, Quarantine pushed)
      throws IOException {
    return pushed.findNewLfsPointer(pointer ->
        view.findLfsObject(pointer.oid()).filter(object -> !object.getAssetOnly()).isEmpty());
  }
}
