package dev.legate.server.repository;

import dev.legate.server.diff.CommitRange;
import dev.legate.server.diff.PatchWriter;
import dev.legate.server.http.RequestContext;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/** The media types {@code diff}, for {@code git apply}, and {@code patch}, for {@code git am}. */
public final class PatchResponses {
  private PatchResponses() {}

  public static void respondWithDiff(RequestContext request, ObjectReader reader, CommitRange range)
      throws IOException {
    new PatchWriter(reader, openBody(request), /* forMail= */ false).writeRange(range);
  }

  public static void respondWithMailbox(
      RequestContext request,
      ObjectReader reader,
      List<? extends ObjectId> commitIds,
      CommitRange range)
      throws IOException {
    Mailboxes.writeCommits(reader, commitIds, range, openBody(request));
  }

  private static OutputStream openBody(RequestContext request) {
    request.http().contentType("text/plain; charset=utf-8");
    return request.openResponse();
  }
}
