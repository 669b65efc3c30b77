package dev.legate.server.pulls;

import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.ref.RefNames;
import dev.legate.server.http.Parameters;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The body of a request that creates or edits a review, with GitHub's field names. */
record PullInput(
    @Nullable String head,
    @Nullable String headRepo,
    @Nullable String base,
    @Nullable String title,
    @Nullable String body,
    @Nullable String state,
    @Nullable Boolean draft) {

  ReviewEdit toEdit() {
    ReviewEdit.Builder edit = ReviewEdit.newBuilder();
    Optional.ofNullable(base).map(RefNames::shortenBranch).ifPresent(edit::setTargetBranch);
    Optional.ofNullable(title).ifPresent(edit::setTitle);
    Optional.ofNullable(body).ifPresent(edit::setDescription);
    Optional.ofNullable(draft).ifPresent(edit::setDraft);
    if (state != null) {
      edit.setClosed(Parameters.parseChoice("state", state, Map.of("open", false, "closed", true)));
    }
    return edit.build();
  }
}
