package dev.legate.server.graphql;

import com.google.common.collect.Lists;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.MergeMethod;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.PublishComments;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.Team;
import dev.legate.core.proto.Verdict;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.Reviews;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.http.RefLabels;
import dev.legate.server.merge.MergeMessages;
import dev.legate.server.merge.MergeService;
import dev.legate.server.review.ReviewUsers;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The fields of the type {@code Mutation}. The services check the permissions. */
record Mutations(QueryContext context) {
  private record Call(
      ProjectAccess access, int number, Arguments input, String requestId, GraphObject payload) {}

  GraphObject addTo(GraphObject root) {
    MergeService merges = context.services().merges();
    return new RepositoryMutations(context)
        .addTo(root)
        .compute("createPullRequest", arguments -> createReview(arguments.getObject("input")))
        .compute("updatePullRequest", resolveEdit(call -> readEdit(call.input())))
        .compute("closePullRequest", resolveEdit(_ -> ReviewEdit.newBuilder().setClosed(true)))
        .compute("reopenPullRequest", resolveEdit(_ -> ReviewEdit.newBuilder().setClosed(false)))
        .compute(
            "markPullRequestReadyForReview",
            resolveEdit(_ -> ReviewEdit.newBuilder().setDraft(false)))
        .compute(
            "convertPullRequestToDraft", resolveEdit(_ -> ReviewEdit.newBuilder().setDraft(true)))
        .compute("requestReviews", resolveEdit(this::readReviewers))
        .compute(
            "addLabelsToLabelable",
            resolveEdit(
                call -> ReviewEdit.newBuilder().addAllAddedLabels(listLabels(call.input()))))
        .compute(
            "removeLabelsFromLabelable",
            resolveEdit(
                call -> ReviewEdit.newBuilder().addAllRemovedLabels(listLabels(call.input()))))
        .compute(
            "mergePullRequest",
            resolveCall(call ->
                merges.mergeReview(
                    call.access(), call.number(), readOptions(call.input()), call.requestId())))
        .compute(
            "enablePullRequestAutoMerge",
            resolveCall(call ->
                merges.enableAutoMerge(
                    call.access(), call.number(), readOptions(call.input()), call.requestId())))
        .compute(
            "disablePullRequestAutoMerge",
            resolveCall(
                call -> merges.cancelAutoMerge(call.access(), call.number(), call.requestId())))
        .compute(
            "updatePullRequestBranch",
            resolveCall(call ->
                merges.updateHead(
                    call.access(), call.number(), readOptions(call.input()), call.requestId())))
        .compute("revertPullRequest", resolveCall(this::revertReview))
        .compute("addComment", resolveCall(this::publishComment))
        .compute("addPullRequestReview", resolveCall(this::publishComment));
  }

  private GraphObject createReview(Arguments input) {
    ProjectAccess access =
        context.resolveProject(NodeId.parse(input.getString("repositoryId")), "Repository");
    String head = input.getString("headRefName");
    Predicate<String> isFormerOwner =
        owner ->
            context
                .services()
                .catalog()
                .view()
                .findProjectByAnyName(owner, access.project().getName())
                .filter(project -> project.getId() == access.projectId())
                .isPresent();
    String branch =
        RefLabels.findOwnRef(access, head, isFormerOwner)
            .orElseThrow(() -> RefLabels.describeOtherProject(head));
    Review review =
        context.runMutation(
            access,
            requestId ->
                context
                    .services()
                    .reviews()
                    .reviews()
                    .createReview(access, branch, readEdit(input).build(), requestId));
    return createPayload(access, review.getNumber(), input);
  }

  private GraphObject.Resolver resolveEdit(Function<Call, ReviewEdit.Builder> reader) {
    return resolveCall(call ->
        context
            .services()
            .reviews()
            .reviews()
            .editReview(
                call.access(), call.number(), reader.apply(call).build(), call.requestId()));
  }

  /** Adapts a mutation of the review that its input names. */
  private GraphObject.Resolver resolveCall(Consumer<Call> mutation) {
    return arguments -> {
      Arguments input = arguments.getObject("input");
      QueryContext.ReviewKey key =
          context.resolveReview(
              Stream.of("pullRequestId", "subjectId", "labelableId")
                  .flatMap(name -> input.findString(name).stream())
                  .findFirst()
                  .orElseThrow());
      GraphObject payload = createPayload(key.access(), key.number(), input);
      return context.runMutation(
          key.access(),
          requestId -> {
            mutation.accept(new Call(key.access(), key.number(), input, requestId, payload));
            return payload;
          });
    };
  }

  private GraphObject createPayload(ProjectAccess access, int number, Arguments input) {
    return new GraphObject()
        .put("clientMutationId", input.findString("clientMutationId"))
        .compute("pullRequest", _ -> new PullRequestNodes(context, access).loadReview(number));
  }

  private void revertReview(Call call) {
    ReviewEdit.Builder properties = readEdit(call.input());
    if (properties.getTitle().isEmpty()) {
      properties.clearTitle();
    }
    if (properties.getDescription().isEmpty()) {
      properties.clearDescription();
    }
    Review revert =
        context
            .services()
            .replays()
            .revertReview(call.access(), call.number(), properties.build(), call.requestId());
    call.payload()
        .compute(
            "revertPullRequest",
            _ -> new PullRequestNodes(context, call.access()).loadReview(revert.getNumber()));
  }

  private void publishComment(Call call) {
    Optional<String> event = call.input().findString("event");
    PublishComments batch =
        PublishComments.newBuilder()
            .setBody(call.input().getString("body"))
            .setSummary(event.isPresent())
            .setVerdict(
                event
                    .filter(name -> !name.equals("COMMENT"))
                    .map(Verdict::valueOf)
                    .orElse(Verdict.NO_VERDICT))
            .build();
    Comment comment =
        context
            .services()
            .reviews()
            .comments()
            .publishComments(call.access(), call.number(), batch, call.requestId())
            .getFirst();
    GraphObject node =
        new CommentNodes(context, call.access(), call.number()).renderComment(comment);
    call.payload()
        .put("pullRequestReview", node)
        .put("commentEdge", new GraphObject().put("node", node));
  }

  private ReviewEdit.Builder readReviewers(Call call) {
    CatalogView catalog = context.services().catalog().syncView();
    ReviewUsers users = context.services().reviews().users();
    Project project = call.access().project();
    ReviewEdit.Builder edit = ReviewEdit.newBuilder();
    for (String id : call.input().listStrings("userIds")) {
      edit.addAddedReviewers(
          users.requireReader(
              project,
              catalog.requireAccount(NodeId.parse(id).getNumber("Account", 0)).getLogin()));
    }
    for (NodeId id : Lists.transform(call.input().listStrings("teamIds"), NodeId::parse)) {
      Team team =
          catalog
              .findTeam(id.getNumber("Team", 0))
              .filter(found -> found.getOrganizationId() == project.getOwnerId())
              .orElseThrow(id::describeAbsence);
      edit.addAllAddedReviewers(users.listTeamReaders(project, team.getSlug()));
    }
    if (!call.input().find("union", Boolean.class).orElse(false)) {
      Reviews.listRequestedReviewers(
              context.services().reviews().store().getReview(call.access(), call.number()))
          .stream()
          .filter(user ->
              edit.getAddedReviewersList().stream()
                  .noneMatch(added -> Reviews.isSameUser(added, user)))
          .forEach(edit::addRemovedReviewers);
    }
    return edit;
  }

  private static ReviewEdit.Builder readEdit(Arguments input) {
    ReviewEdit.Builder edit =
        ReviewEdit.newBuilder()
            .setReplaceLabels(input.find("labelIds", List.class).isPresent())
            .addAllAddedLabels(listLabels(input));
    input.findString("baseRefName").map(RefNames::shortenBranch).ifPresent(edit::setTargetBranch);
    input.findString("title").ifPresent(edit::setTitle);
    input.findString("body").ifPresent(edit::setDescription);
    input.find("draft", Boolean.class).ifPresent(edit::setDraft);
    return edit;
  }

  private static List<String> listLabels(Arguments input) {
    return input.listStrings("labelIds").stream()
        .map(id -> NodeId.parse(id).getKey("Label"))
        .toList();
  }

  private static MergeOptions readOptions(Arguments input) {
    return MergeOptions.newBuilder()
        .setMethod(
            input
                .findString("mergeMethod")
                .or(() -> input.findString("updateMethod"))
                .map(MergeMethod::valueOf)
                .orElse(MergeMethod.MERGE))
        .setExpectedHeadId(input.getString("expectedHeadOid"))
        .setCommitTitle(input.getString("commitHeadline"))
        .setCommitMessage(
            MergeMessages.toMessageOption(input.findString("commitBody").orElse(null)))
        .build();
  }
}
