package dev.legate.server.review;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.legate.core.LocalView;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Attention;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.NewComment;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.PublishComments;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.ReviewDraft;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.WriteDraft;
import dev.legate.core.review.QueuedVotes;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.LocalSuspensions;
import dev.legate.server.auth.Permission;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Publishes, as {@link QueuedVotes}, the votes that format 4 queued in their users' drafts. The
 * site's catalog has an index of them, so that no projects are scanned.
 */
public final class VoteQueue {
  private static final String KEY_PREFIX = "queued-vote/";
  private static final Set<Code> PERMANENT_CODES =
      Sets.immutableEnumSet(Code.INVALID, Code.NOT_FOUND, Code.FORBIDDEN);

  /** {@code version} is the index value, which differs each time that the vote is queued. */
  record QueuedVote(long projectId, int number, long userId, ByteString version) {}

  private final ReviewStore store;
  private final Federation federation;
  private final Catalog catalog;
  private final ReviewUsers users;
  private final LocalSuspensions suspensions;

  public VoteQueue(
      ReviewStore store,
      Federation federation,
      Catalog catalog,
      ReviewUsers users,
      LocalSuspensions suspensions) {
    this.store = store;
    this.federation = federation;
    this.catalog = catalog;
    this.users = users;
    this.suspensions = suspensions;
  }

  /** Sends all of this site's queued votes on a review, or refuses. */
  public void sendVotes(long projectId, int number) {
    try {
      listVotes(catalog.syncLocal(), projectId + "/" + number + "/").forEach(this::sendVote);
    } catch (OutcomeUnknownException e) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "a queued vote on review #%d is not confirmed yet; try again".formatted(number));
    }
  }

  List<QueuedVote> listAllVotes() {
    return listVotes(catalog.local(), "");
  }

  /** Publishes the vote, or tells its user why not. Throws if a later attempt can succeed. */
  void sendVote(QueuedVote vote) {
    Optional<Project> project = catalog.view().findProject(vote.projectId());
    if (project.isPresent()) {
      // The project may be unarchived or restored.
      if (project.get().getLifecycle() != Project.Lifecycle.ACTIVE) {
        return;
      }
      ReviewDraft draft =
          store.read(
              vote.projectId(),
              snapshot -> DraftService.getDraft(snapshot.project(), vote.number(), vote.userId()));
      if (draft.hasQueuedVote()) {
        publishOrDequeue(project.get(), vote, draft);
      }
    }
    try {
      catalog.writeLocal(List.of(newIndexMutation(vote).setExpectedValue(vote.version()).build()));
    } catch (RefusedException e) {
      // Another node has sent the same vote.
      if (e.getCode() != Code.CONFLICT) {
        throw e;
      }
    }
  }

  private void publishOrDequeue(Project project, QueuedVote vote, ReviewDraft draft) {
    PublishComments queued = draft.getQueuedVote();
    // Comments that were drafted after the vote stay private.
    Set<Long> draftIds =
        queued.getCommentsList().stream().map(NewComment::getDraftId).collect(Collectors.toSet());
    PublishComments.Builder batch =
        queued.toBuilder()
            .setQueue(true)
            .setVoteLogicalTime(QueuedVotes.UNKNOWN_TIME)
            .clearComments()
            .addAllComments(
                Iterables.filter(
                    draft.getCommentsList(), comment -> draftIds.contains(comment.getDraftId())));
    try {
      if (suspensions.isSuspended(vote.userId())
          || !users.hasPermission(project, vote.userId(), Permission.READ)) {
        throw new RefusedException(Code.FORBIDDEN, "you had lost access to the project");
      }
      executeCommand(vote, ReviewCommand.newBuilder().setPublish(batch));
    } catch (RefusedException e) {
      if (!PERMANENT_CODES.contains(e.getCode())) {
        throw e;
      }
      notifyVoter(vote, "your queued vote was refused and stays your draft: " + e.getMessage());
      WriteDraft write =
          store.read(
              vote.projectId(),
              snapshot ->
                  DraftService.planDequeue(snapshot.project(), vote.number(), vote.userId()));
      requireAccepted(
          federation.execute(
              Command.newBuilder().setProjectId(vote.projectId()).setWriteDraft(write).build()));
    }
  }

  private void notifyVoter(QueuedVote vote, String reason) {
    ReviewUser.Builder voter =
        ReviewUser.newBuilder().setId(vote.userId()).setLogin(getLogin(vote));
    executeCommand(
        vote,
        ReviewCommand.newBuilder()
            .setSetAttention(
                Attention.newBuilder().setUser(voter).setRequired(true).setReason(reason)));
  }

  private void executeCommand(QueuedVote vote, ReviewCommand.Builder command) {
    requireAccepted(
        federation.execute(
            Command.newBuilder()
                .setProjectId(vote.projectId())
                .setRequestId(vote.version().toStringUtf8() + "/" + command.getKindCase())
                .setActor(Actor.newBuilder().setUserId(vote.userId()).setLogin(getLogin(vote)))
                .setReview(command.setNumber(vote.number()))
                .build()));
  }

  private String getLogin(QueuedVote vote) {
    return catalog.view().requireAccount(vote.userId()).getLogin();
  }

  private static List<QueuedVote> listVotes(LocalView index, String prefix) {
    List<QueuedVote> votes = new ArrayList<>();
    index
        .list(KEY_PREFIX + prefix)
        .forEach((key, version) -> {
          List<String> parts = Splitter.on('/').splitToList(key);
          votes.add(
              new QueuedVote(
                  Long.parseLong(parts.get(1)),
                  Integer.parseInt(parts.get(2)),
                  Long.parseLong(parts.get(3)),
                  version));
        });
    return votes;
  }

  private static LocalMutation.Builder newIndexMutation(QueuedVote vote) {
    return LocalMutation.newBuilder()
        .setKey(KEY_PREFIX + vote.projectId() + "/" + vote.number() + "/" + vote.userId());
  }
}
