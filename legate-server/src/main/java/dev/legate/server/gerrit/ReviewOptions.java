package dev.legate.server.gerrit;

import com.google.common.base.Ascii;
import com.google.common.primitives.Booleans;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.review.ReviewLimits;
import dev.legate.server.auth.Authorizer;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.gerrit.proto.ProjectRequest;
import dev.legate.server.gerrit.proto.ReviewPatchSet;
import dev.legate.server.search.ReviewHit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options of {@code gerrit review}, and the search for its patch sets. */
final class ReviewOptions {
  private static final Pattern CHANGE_AND_PATCH_SET = Pattern.compile("(\\d{1,9}),([1-9]\\d{0,8})");
  private static final int MAX_PATCH_SET_COUNT = 100;

  @Option(names = {"--project", "-p"})
  String project = "";

  @Option(names = {"--branch", "-b"})
  String branch = "";

  @Option(names = {"--message", "-m"})
  String message = "";

  @Option(names = "--verified")
  @Nullable Integer verified;

  @Option(names = "--code-review")
  @Nullable Integer codeReview;

  @Option(names = {"--label", "-l"})
  Map<String, Integer> labels = new LinkedHashMap<>();

  @Option(names = {"--submit", "-s"})
  boolean submit;

  @Option(names = "--abandon")
  boolean abandon;

  @Option(names = "--restore")
  boolean restore;

  /** These have no effect: comments have no tags, and the attention set decides who gets email. */
  @Option(names = {"--tag", "-t", "--notify", "-n"})
  List<String> ignoredValues = new ArrayList<>();

  @Parameters(arity = "1..*", paramLabel = "COMMIT|CHANGE,PATCHSET")
  List<String> patchSets = new ArrayList<>();

  private record Target(ProjectAccess access, ReviewPatchSet.Builder request) {}

  void run(
      ChangeFinder finder,
      ProjectCalls calls,
      Authorizer authorizer,
      Principal principal,
      String requestId)
      throws IOException {
    ReviewLimits.checkCount("patch sets", patchSets.size(), MAX_PATCH_SET_COUNT);
    ReviewPatchSet template = createRequest();
    List<Target> targets = new ArrayList<>();
    for (String patchSet : patchSets) {
      ReviewPatchSet.Builder request =
          template.toBuilder().setRequestId(requestId + "-" + targets.size());
      ReviewHit hit = findChange(finder, principal, patchSet, request);
      targets.add(
          new Target(
              ProjectCalls.requireAccess(authorizer, principal, hit.project().getId()),
              request.setNumber(hit.review().getNumber())));
    }
    for (Target target : targets) {
      calls.call(target.access(), ProjectRequest.newBuilder().setReview(target.request()));
    }
  }

  private ReviewPatchSet createRequest() {
    if (Booleans.countTrue(submit, abandon, restore) > 1) {
      throw new RefusedException(
          Code.INVALID, "--submit, --abandon and --restore exclude each other");
    }
    ReviewPatchSet.Builder request = ReviewPatchSet.newBuilder().setMessage(message);
    labels.forEach((label, value) -> Labels.addVote(request, label, value));
    if (verified != null) {
      Labels.addVote(request, Labels.VERIFIED, verified);
    }
    if (codeReview != null) {
      Labels.addVote(request, Labels.CODE_REVIEW, codeReview);
    }
    if (submit) {
      request.setAction(ReviewPatchSet.Action.SUBMIT);
    } else if (abandon) {
      request.setAction(ReviewPatchSet.Action.ABANDON);
    } else if (restore) {
      request.setAction(ReviewPatchSet.Action.RESTORE);
    }
    return request.build();
  }

  /** Also selects the revision in {@code request}. */
  private ReviewHit findChange(
      ChangeFinder finder, Principal principal, String patchSet, ReviewPatchSet.Builder request) {
    Matcher numbers = CHANGE_AND_PATCH_SET.matcher(patchSet);
    StringBuilder query = new StringBuilder();
    if (numbers.matches()) {
      query.append("change:").append(numbers.group(1));
      request.setRevision(Integer.parseInt(numbers.group(2)));
    } else if (patchSet.matches("\\p{XDigit}{7,40}")) {
      query.append("commit:").append(patchSet);
      request.setCommitPrefix(Ascii.toLowerCase(patchSet));
    } else {
      throw new RefusedException(
          Code.INVALID,
          "%s is neither CHANGE,PATCHSET nor a commit ID of 7 to 40 digits".formatted(patchSet));
    }
    if (!project.isEmpty()) {
      query.append(" project:\"%s\"".formatted(project));
    }
    if (!branch.isEmpty()) {
      query.append(" branch:\"%s\"".formatted(branch));
    }
    List<ReviewHit> hits =
        finder.findChanges(principal, ChangeQuery.parse(query.toString()), 0).hits();
    if (hits.isEmpty()) {
      throw new RefusedException(Code.NOT_FOUND, "no change has the patch set " + patchSet);
    }
    if (hits.size() > 1) {
      throw new RefusedException(
          Code.CONFLICT,
          "%d changes have the patch set %s; use --project with CHANGE,PATCHSET"
              .formatted(hits.size(), patchSet));
    }
    return hits.getFirst();
  }
}
