package dev.legate.server.gerrit;

import dev.legate.cluster.ProjectHandle;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.Records;
import dev.legate.federation.Federation;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.gerrit.proto.ProjectResponse;
import dev.legate.server.gerrit.proto.RecordEvents;
import dev.legate.server.review.ReviewSnapshot;
import java.io.IOException;
import java.util.List;

/** Translates the records of a project's log into Gerrit's events. */
record EventReader(Federation federation, ChangeRenderer renderer) {
  private static final int MAX_RECORD_COUNT = 100;

  /** A page ends after the record that exceeds this size. */
  private static final int MAX_PAGE_LENGTH = 1 << 20;

  ProjectResponse readEvents(ProjectAccess access, long firstPosition) throws IOException {
    ProjectResponse.Builder page = ProjectResponse.newBuilder();
    // A provisional branch is announced under its final name, unless the link is down.
    try (ProjectHandle handle = federation.readAfterClaims(access.projectId(), _ -> true);
        ReviewSnapshot snapshot = new ReviewSnapshot(handle)) {
      LogView log = handle.view().log();
      long position = Math.max(firstPosition, log.state().getTrimmedPosition() + 1);
      long endPosition = Math.min(position + MAX_RECORD_COUNT, log.state().getPosition() + 1);
      for (;
          position < endPosition && page.build().getSerializedSize() < MAX_PAGE_LENGTH;
          position++) {
        for (LoggedRecord entry : log.find(position).stream().toList()) {
          addEntry(page, snapshot, access, entry);
        }
      }
      return page.setNextPosition(position)
          .setHasMore(position <= log.state().getPosition())
          .build();
    }
  }

  private void addEntry(
      ProjectResponse.Builder page,
      ReviewSnapshot snapshot,
      ProjectAccess access,
      LoggedRecord entry)
      throws IOException {
    List<ProjectRecord> records = Records.flatten(entry.record()).distinct().toList();
    for (ProjectRecord record : records) {
      boolean early = !record.equals(entry.record());
      boolean wasLogged =
          early
              && snapshot
                  .project()
                  .log()
                  .findIndexEntry(record.getOrigin(), record.getSequence())
                  .filter(indexed -> indexed.getPosition() < entry.position())
                  .isPresent();
      if (!wasLogged) {
        page.addRecords(
            RecordEvents.newBuilder()
                .setKey(record.getOrigin() + "/" + record.getSequence())
                .setEarly(early)
                .addAllEventJsons(
                    new RecordTranslator(renderer, snapshot, access, record).listEvents()));
      }
    }
  }
}
