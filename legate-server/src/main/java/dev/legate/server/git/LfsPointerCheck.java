package dev.legate.server.git;

import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.storage.Quarantine;
import dev.legate.storage.ingest.LfsPointer;
import java.io.IOException;
import java.util.Optional;

/**
 * Refuses a push that adds an LFS pointer without its object. git-lfs uploads nothing for commits
 * that a remote-tracking ref reaches, even if the site has never received them.
 */
final class LfsPointerCheck {
  private static final String OVERRIDE_OPTION = "allow-missing-lfs";

  private LfsPointerCheck() {}

  static void requireObjects(
      SiteLog cluster, ProjectView view, PushRequest request, Quarantine pushed)
      throws IOException {
    // An import compares the LFS objects itself, unless its user has chosen to skip them.
    if (request.options().contains(OVERRIDE_OPTION)
        || request.options().contains("import")
        || findMissing(view, pushed).isEmpty()) {
      return;
    }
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

  private static Optional<LfsPointer> findMissing(ProjectView view, Quarantine pushed)
      throws IOException {
    return pushed.findNewLfsPointer(pointer ->
        view.findLfsObject(pointer.oid()).filter(object -> !object.getAssetOnly()).isEmpty());
  }
}
