package dev.legate.server.review;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.MergeMethod;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewUpload;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.ref.RefNames;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Parses the review options of a push, in Legate's, GitLab's, Gerrit's and Gitea's spellings. */
final class UploadOptions {
  private static final List<String> PREFIXES = List.of("review.", "merge_request.", "mr.");

  /** Gerrit options whose silent omission would expose a change or mislead its author. */
  private static final Set<String> UNSUPPORTED_NAMES =
      Set.of("private", "submit", "base", "edit", "l");

  private final Function<String, ReviewUser> userResolver;
  private final ReviewEdit.Builder edit = ReviewEdit.newBuilder();
  private boolean create;
  private boolean autoMerge;
  private MergeMethod mergeMethod = MergeMethod.MERGE;

  /** {@code userResolver} maps a login or an email address to a user, or refuses. */
  UploadOptions(Function<String, ReviewUser> userResolver) {
    this.userResolver = userResolver;
  }

  /**
   * Reads the values of {@code git push -o}. An unknown option without a review prefix is ignored,
   * because it may be meant for another system, as {@code ci.skip} is.
   */
  void parsePushOptions(List<String> options, boolean prefixRequired) {
    for (String option : options) {
      Optional<String> prefix = PREFIXES.stream().filter(option::startsWith).findFirst();
      if (prefix.isPresent()) {
        requireKnown(option, applyOption(option.substring(prefix.get().length())));
      } else if (!prefixRequired) {
        applyOption(option);
      }
    }
  }

  /** Reads what follows the {@code %} in {@code refs/for/main%topic=login,r=asha,wip}. */
  void parseRefSuffix(String suffix) {
    for (String option : Splitter.on(',').omitEmptyStrings().split(suffix)) {
      requireKnown(option, applyOption(option));
    }
  }

  void setTopic(String topic) {
    edit.setTopic(topic);
  }

  ReviewUpload.Builder toUpload() {
    ReviewUpload.Builder upload = ReviewUpload.newBuilder().setCreate(create);
    if (!edit.build().equals(ReviewEdit.getDefaultInstance())) {
      upload.setEdit(edit);
    }
    if (autoMerge) {
      upload.setAutoMerge(MergeOptions.newBuilder().setMethod(mergeMethod));
    }
    return upload;
  }

  /** Applies {@code NAME} or {@code NAME=VALUE}, and returns whether the name is known. */
  @CanIgnoreReturnValue
  private boolean applyOption(String option) {
    int separator = option.indexOf('=');
    String name = separator < 0 ? option : option.substring(0, separator);
    String value = separator < 0 ? "" : option.substring(separator + 1);
    switch (name) {
      case "create" -> create = parseFlag(name, value);
      case "target" -> edit.setTargetBranch(RefNames.shortenBranch(requireValue(name, value)));
      case "title" -> edit.setTitle(requireValue(name, value));
      // A push option cannot contain a line break.
      case "description" -> edit.setDescription(value.replace("\\n", "\n"));
      case "topic" -> edit.setTopic(value);
      case "draft", "wip" -> edit.setDraft(parseFlag(name, value));
      case "ready" -> edit.setDraft(!parseFlag(name, value));
      case "reviewer", "r", "cc", "assign" ->
          edit.addAddedReviewers(userResolver.apply(requireValue(name, value)));
      case "unassign" -> edit.addRemovedReviewers(userResolver.apply(requireValue(name, value)));
      case "label", "hashtag", "t" -> edit.addAddedLabels(requireValue(name, value));
      case "unlabel" -> edit.addRemovedLabels(requireValue(name, value));
      case "remove_source_branch" -> edit.setDeleteSourceBranch(parseFlag(name, value));
      case "auto_merge", "merge_when_pipeline_succeeds" -> autoMerge = parseFlag(name, value);
      case "squash" ->
          mergeMethod = parseFlag(name, value) ? MergeMethod.SQUASH : MergeMethod.MERGE;
      case "rebase" ->
          mergeMethod = parseFlag(name, value) ? MergeMethod.REBASE : MergeMethod.MERGE;
      // Other servers need these; here there is nothing for them to change.
      case "notify", "remove-private", "force-push", "milestone", "no-publish-comments" -> {}
      default -> {
        requireKnown(option, !UNSUPPORTED_NAMES.contains(name));
        return false;
      }
    }
    return true;
  }

  private static void requireKnown(String option, boolean known) {
    if (!known) {
      throw new RefusedException(
          Code.INVALID,
          ("the review option \"%s\" is not supported; use create, target, title, description,"
                  + " topic, draft, ready, reviewer, label, unlabel, remove_source_branch,"
                  + " auto_merge, squash or rebase")
              .formatted(option));
    }
  }

  private static String requireValue(String name, String value) {
    if (value.isBlank()) {
      throw new RefusedException(
          Code.INVALID, "the review option %1$s needs a value: %1$s=VALUE".formatted(name));
    }
    return value;
  }

  private static boolean parseFlag(String name, String value) {
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "", "true" -> true;
      case "false" -> false;
      default ->
          throw new RefusedException(
              Code.INVALID,
              "the review option %s must be true or false, not \"%s\"".formatted(name, value));
    };
  }
}
