package dev.legate.server.repository;

import static com.google.common.base.Strings.emptyToNull;

import dev.legate.core.proto.Release;
import dev.legate.core.release.FieldStamps;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The fields of a release that a request sets. A null one keeps its value. */
record ReleaseInput(
    @Nullable String tagName,
    @Nullable String targetCommitish,
    @Nullable String name,
    @Nullable String body,
    @Nullable Boolean draft,
    @Nullable Boolean prerelease,
    @Nullable String makeLatest) {
  Release applyTo(Release base) {
    Release.Builder release = base.toBuilder();
    Optional.ofNullable(tagName).ifPresent(release::setTagName);
    Release.Builder edit = markEdits(base, release).toBuilder();
    FieldStamps.editField(edit, "draft", draft);
    FieldStamps.editField(edit, "target_commitish", emptyToNull(targetCommitish));
    FieldStamps.editField(edit, "name", name);
    FieldStamps.editField(edit, "body", body);
    FieldStamps.editField(edit, "prerelease", prerelease);
    return edit.build();
  }

  static Release markEdits(Release original, Release.Builder edited) {
    return edited
        .clearFieldStamps()
        .putAllFieldStamps(FieldStamps.markEdits(original, edited))
        .build();
  }
}
