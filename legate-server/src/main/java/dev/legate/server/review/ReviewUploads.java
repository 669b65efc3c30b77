package dev.legate.server.review;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewResult;
import dev.legate.core.proto.ReviewUpload;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import dev.legate.core.review.ReviewView;
import dev.legate.federation.Federation;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.diff.DiffService;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/** Turns a pushed ref and its options into a {@link ReviewUpload}, and results into Git output. */
public final class ReviewUploads {
  private static final List<String> MERGE_PENDING_NOTE =
      List.of(
          "This push is not part of the pending merge, and review options do not apply to it.",
          "If that merge does not happen, the branch's tip becomes the next revision.");

  private static final CharMatcher SUFFIX_SEPARATORS = CharMatcher.anyOf("/%");

  private final Federation federation;
  private final ReviewUsers users;
  private final DiffService diffs;

  public ReviewUploads(Federation federation, ReviewUsers users, DiffService diffs) {
    this.diffs = diffs;
    this.federation = federation;
    this.users = users;
  }

  /**
   * Returns what a ref update that is not a deletion asks of reviews. A plain push to a branch
   * without reviews returns empty, and reads no object.
   *
   * @param reader reads the pushed objects and the project's store
   * @throws RefusedException if an option, the target or a commit is invalid
   */
  public Optional<ReviewUpload> prepareUpload(
      ProjectAccess access,
      ProjectView view,
      ObjectReader reader,
      String refName,
      ObjectId newId,
      List<String> pushOptions)
      throws IOException {
    UploadOptions options = new UploadOptions(name -> users.requireReader(access.project(), name));
    if (RefNames.isUpload(refName)) {
      ReviewUpload.Builder upload =
          prepareStack(
              access.getAliases(view).refs(), reader, refName, newId, options, pushOptions);
      new RevisionGuard(new ReviewView(view), reader, diffs, access.toActor().getUserId())
          .checkUpload(upload, access.getAliases(view).resolveBranch(upload.getTargetBranch()));
      return Optional.of(addFacts(access, view, reader, refName, newId, upload).build());
    }
    if (!RefNames.isBranch(refName)) {
      return Optional.empty();
    }
    options.parsePushOptions(pushOptions, /* prefixRequired= */ true);
    ReviewUpload.Builder upload = options.toUpload();
    if (upload.getCreate()) {
      upload
          .setTargetBranch(access.project().getDefaultBranch())
          .addCommits(UploadedCommits.readTip(reader, newId));
    }
    if (upload.getCreate()
        || !new ReviewView(view)
            .listOpenBySource(
                access.getAliases(view).resolveBranch(RefNames.shortenBranch(refName)))
            .isEmpty()) {
      addFacts(access, view, reader, refName, newId, upload);
    }
    return Optional.of(upload.build())
        .filter(built -> !built.equals(ReviewUpload.getDefaultInstance()));
  }

  /** Refuses an invalid option, which the user may have meant to govern any ref of the push. */
  public void checkOptions(
      ProjectAccess access, ProjectView view, List<String> refNames, List<String> pushOptions) {
    UploadOptions options = new UploadOptions(name -> users.requireReader(access.project(), name));
    List<String> destinations =
        refNames.stream().filter(RefNames::isUpload).map(ReviewUploads::toDestination).toList();
    options.parsePushOptions(pushOptions, /* prefixRequired= */ destinations.isEmpty());
    for (String destination : destinations) {
      int targetLength =
          findTarget(access.getAliases(view).refs(), destination)
              .map(target -> target.getName().length())
              .orElse(0);
      int separatorIndex = destination.indexOf('%', targetLength);
      if (separatorIndex >= 0) {
        options.parseRefSuffix(destination.substring(separatorIndex + 1));
      }
    }
  }

  /** Returns one line of push output for each review, which ends in the review's URL. */
  public static List<String> describeResults(List<ReviewResult> results, String projectUrl) {
    Stream<String> lines =
        results.stream()
            .map(result ->
                "Review #%d %s%s: %s %s/pull/%d"
                    .formatted(
                        result.getNumber(),
                        describeOutcome(result),
                        result.getDraft() ? " (draft)" : "",
                        Ascii.truncate(result.getTitle(), 60, "..."),
                        projectUrl,
                        result.getNumber()));
    boolean mergePending =
        results.stream()
            .anyMatch(result -> result.getOutcome() == ReviewResult.Outcome.MERGE_PENDING);
    return (mergePending ? Stream.concat(lines, MERGE_PENDING_NOTE.stream()) : lines).toList();
  }

  /** Predicts the revisions as if the push had only this ref, and passed its checks. */
  @CanIgnoreReturnValue
  private static ReviewUpload.Builder addFacts(
      ProjectAccess access,
      ProjectView view,
      ObjectReader reader,
      String refName,
      ObjectId newId,
      ReviewUpload.Builder upload)
      throws IOException {
    Command.Builder command = Command.newBuilder().setActor(access.toActor());
    command
        .getPushBuilder()
        .addUpdatesBuilder()
        .setName(refName)
        .setOldId(access.getAliases(view).refs().getObjectId(refName))
        .setNewId(newId.name())
        .setFastForward(true)
        .setReviewUpload(upload);
    return upload.addAllPredictedFacts(FactsPredictor.predictFacts(view, reader, command.build()));
  }

  private ReviewUpload.Builder prepareStack(
      RefView refs,
      ObjectReader reader,
      String refName,
      ObjectId newId,
      UploadOptions options,
      List<String> pushOptions)
      throws IOException {
    String destination = toDestination(refName);
    RefState target =
        findTarget(refs, destination).orElseThrow(() -> refuseAbsentTarget(destination));
    List<String> parts =
        Splitter.on('%').limit(2).splitToList(destination.substring(target.getName().length()));
    if (!parts.getFirst().isEmpty()) {
      options.setTopic(parts.getFirst().substring("/".length()));
    }
    if (parts.size() > 1) {
      options.parseRefSuffix(parts.getLast());
    }
    options.parsePushOptions(pushOptions, /* prefixRequired= */ false);

    ReviewUpload.Builder upload =
        options.toUpload().setTargetBranch(RefNames.shortenBranch(target.getName()));
    ReviewEdit edit = upload.getEdit();
    if (edit.hasTargetBranch() && !edit.getTargetBranch().equals(upload.getTargetBranch())) {
      throw new RefusedException(
          Code.INVALID,
          "the option target=%s contradicts %s".formatted(edit.getTargetBranch(), refName));
    }
    return upload
        .addAllCommits(
            UploadedCommits.readStack(reader, newId, ObjectId.fromString(target.getObjectId())))
        .addAllUnreachableSites(
            federation.sites().stream().filter(site -> !federation.isConnected(site)).toList());
  }

  private static String toDestination(String uploadName) {
    return RefNames.BRANCH_PREFIX
        + RefNames.shortenBranch(uploadName.substring(RefNames.UPLOAD_PREFIX.length()));
  }

  /** Returns the longest branch in {@code BRANCH[/TOPIC][%OPTIONS]}. Its name may have / and %. */
  private static Optional<RefState> findTarget(RefView refs, String destination) {
    for (int end = destination.length(); end > RefNames.BRANCH_PREFIX.length(); end--) {
      if (end == destination.length() || SUFFIX_SEPARATORS.matches(destination.charAt(end))) {
        Optional<RefState> branch = refs.find(destination.substring(0, end));
        if (branch.isPresent()) {
          return branch;
        }
      }
    }
    return Optional.empty();
  }

  private static RefusedException refuseAbsentTarget(String destination) {
    return new RefusedException(
        Code.INVALID,
        "the target branch %s does not exist"
            .formatted(RefNames.shortenBranch(destination).replaceFirst("%[^%]+$", "")));
  }

  private static String describeOutcome(ReviewResult result) {
    return switch (result.getOutcome()) {
      case CREATED ->
          result.getDuplicateOf() == 0
              ? "created"
              : "created as a duplicate of #%d, whose site is disconnected"
                  .formatted(result.getDuplicateOf());
      case REVISION_ADDED -> "updated to revision " + result.getRevision();
      case UPDATED -> "updated";
      case CLOSED -> "closed";
      case MERGED -> "merged";
      case MERGE_PENDING -> "has a pending merge";
      case UNCHANGED, UNRECOGNIZED ->
          result.getOutdatedUpload()
              ? "stays at revision %d (to return to this earlier commit, amend it)"
                  .formatted(result.getRevision())
              : "unchanged";
    };
  }
}
