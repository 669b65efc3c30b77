package dev.legate.server.pulls;

import static com.google.common.base.Strings.nullToEmpty;
import static java.util.Objects.requireNonNullElse;

import dev.legate.core.proto.MergeMethod;
import dev.legate.core.proto.MergeOptions;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.merge.MergeMessages;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The body of a request to merge, now or when ready, with GitHub's field names. */
record MergeInput(
    @Nullable String mergeMethod,
    @Nullable String sha,
    @Nullable String commitTitle,
    @Nullable String commitMessage,
    @Nullable Boolean deleteBranch) {

  static MergeOptions readOptions(RequestContext request) {
    MergeInput input = request.readBody(MergeInput.class);
    Map<String, MergeMethod> methods =
        Map.of(
            "merge", MergeMethod.MERGE, "squash", MergeMethod.SQUASH, "rebase", MergeMethod.REBASE);
    MergeOptions.Builder options =
        MergeOptions.newBuilder()
            .setMethod(
                Parameters.parseChoice(
                    "merge_method", requireNonNullElse(input.mergeMethod, "merge"), methods))
            .setExpectedHeadId(nullToEmpty(input.sha))
            .setCommitTitle(nullToEmpty(input.commitTitle))
            .setCommitMessage(MergeMessages.toMessageOption(input.commitMessage));
    Optional.ofNullable(input.deleteBranch).ifPresent(options::setDeleteSourceBranch);
    return options.build();
  }
}
