package dev.legate.server.repository;

import static com.google.common.base.Strings.nullToEmpty;
import static dev.legate.server.repository.RepositoryRequest.PATH;
import static dev.legate.server.repository.RepositoryRequest.WRITE;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.ref.RefNames;
import dev.legate.core.request.RepeatableIds;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.browse.TreeEntry;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.review.TreeEditor;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.errors.CorruptObjectException;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectChecker;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.TreeFormatter;
import org.eclipse.jgit.revwalk.RevWalk;
import org.jspecify.annotations.Nullable;

/** REST routes that create, replace or delete one file with a commit. */
final class FileWriteRoutes {
  private final RefWriter writer;
  private final RepositoryRequest.Opener opener;

  record Person(String name, String email, @Nullable String date) {
    Person {
      requireNonNull(name);
      requireNonNull(email);
    }

    PersonIdent toIdent() {
      if (date == null) {
        return new PersonIdent(name, email);
      }
      OffsetDateTime time = Parameters.parseTime("date", date);
      if (time.toEpochSecond() < 0) {
        throw HttpError.invalid("date must not be before 1970");
      }
      return new PersonIdent(name, email, time.toInstant(), time.getOffset());
    }
  }

  /**
   * {@code sha} names the blob that the client expects to replace, and is absent for a new file.
   */
  private record FileBody(
      @Nullable String message,
      @Nullable String content,
      @Nullable String sha,
      @Nullable String branch,
      @Nullable Person author,
      @Nullable Person committer) {}

  FileWriteRoutes(RefWriter writer, RepositoryRequest.Opener opener) {
    this.writer = writer;
    this.opener = opener;
  }

  void register(Routes routes) {
    routes.put(PATH + "/contents/<path>", WRITE, opener.wrap(this::putFile));
    routes.delete(PATH + "/contents/<path>", WRITE, opener.wrap(this::deleteFile));
  }

  private void putFile(RepositoryRequest request) throws IOException {
    FileBody body = request.context().readBody(FileBody.class);
    byte[] content = decodeContent(body);
    long maxBytes = request.context().access().project().getMaxBlobBytes();
    if (maxBytes > 0 && content.length > maxBytes) {
      throw HttpError.invalid(
          "content exceeds the project's limit of %d bytes".formatted(maxBytes));
    }
    try (WritableQuarantine quarantine = request.project().objects().newQuarantine()) {
      ObjectId blobId = quarantine.inserter().insert(Constants.OBJ_BLOB, content);
      CommitInfo commit = commitFile(request, body, quarantine, blobId);
      TreeEntry entry =
          new TreeEntry(request.context().pathParam("path"), FileMode.REGULAR_FILE, blobId);
      ObjectNode json = Json.object();
      json.set("content", ContentRoutes.renderEntry(request, commit.id(), entry, content.length));
      json.set("commit", request.createCommitJson().renderGitCommit(commit));
      request.context().respond(body.sha() == null ? 201 : 200, json);
    }
  }

  private void deleteFile(RepositoryRequest request) throws IOException {
    RequestContext context = request.context();
    // github-api for Java sends the parameters of a DELETE in the query.
    FileBody body =
        context
            .queryParam("sha")
            .map(sha ->
                new FileBody(
                    context.queryParam("message").orElse(null),
                    null,
                    sha,
                    context.queryParam("branch").orElse(null),
                    null,
                    null))
            .orElseGet(() -> context.readBody(FileBody.class));
    try (WritableQuarantine quarantine = request.project().objects().newQuarantine()) {
      CommitInfo commit = commitFile(request, body, quarantine, null);
      context.respond(
          Json.object()
              .putNull("content")
              .set("commit", request.createCommitJson().renderGitCommit(commit)));
    }
  }

  /** Commits the file with the content {@code blobId}, or its deletion if that is null. */
  private CommitInfo commitFile(
      RepositoryRequest request,
      FileBody body,
      WritableQuarantine quarantine,
      @Nullable ObjectId blobId)
      throws IOException {
    Optional<RefChange> earlierChange = RefWriter.findEarlierChange(request);
    if (earlierChange.isPresent()) {
      return request.resolveCommit(earlierChange.get().getNewId());
    }
    String branch =
        RefNames.shortenBranch(requireNonNullElse(body.branch(), request.getDefaultBranch()));
    String refName = RefNames.BRANCH_PREFIX + branch;
    String oldId = request.refs().getObjectId(refName);
    if (oldId.isEmpty() && !branch.equals(request.getDefaultBranch())) {
      throw HttpError.notFound("Branch not found: " + branch);
    }
    try (ObjectReader reader = quarantine.newReader();
        RevWalk walk = new RevWalk(reader)) {
      CommitBuilder commit = describeCommit(request, body);
      ObjectId oldTreeId;
      if (oldId.isEmpty()) {
        oldTreeId = quarantine.inserter().insert(new TreeFormatter());
      } else {
        commit.setParentId(ObjectId.fromString(oldId));
        oldTreeId = walk.parseTree(ObjectId.fromString(oldId));
      }
      TreeEditor tree = new TreeEditor(reader, quarantine.inserter(), oldTreeId);
      String path = request.context().pathParam("path");
      replaceFile(tree, path, body.sha(), blobId);
      commit.setTreeId(
          tree.writeTree(_ -> {
            throw createPathError(path);
          }));
      ObjectId commitId = quarantine.inserter().insert(commit);
      writer.updateRef(
          request,
          RefUpdate.newBuilder()
              .setName(refName)
              .setOldId(oldId)
              .setNewId(commitId.name())
              .setFastForward(true),
          quarantine);
      return RepeatableIds.isRepeatable(request.context().requestId())
          ? readAppliedCommit(request.context())
          : CommitInfo.from(walk.parseCommit(commitId));
    }
  }

  /** Another attempt with the same key may have committed first, with another commit time. */
  private CommitInfo readAppliedCommit(RequestContext context) throws IOException {
    List<CommitInfo> commits = new ArrayList<>();
    try {
      opener.serve(
          context,
          current -> {
            RefChange change =
                RefWriter.findEarlierChange(current)
                    .orElseThrow(() ->
                        new OutcomeUnknownException(
                            "the commit has not reached this site yet; repeat the request"));
            commits.add(current.resolveCommit(change.getNewId()));
          });
    } catch (RefusedException e) {
      throw new OutcomeUnknownException("the commit cannot be read: " + e.getMessage(), e);
    }
    return commits.getFirst();
  }

  private static CommitBuilder describeCommit(RepositoryRequest request, FileBody body) {
    String message = nullToEmpty(body.message()).strip();
    if (message.isEmpty()) {
      throw HttpError.invalid("message is required");
    }
    PersonIdent committer =
        body.committer() == null ? request.createCallerIdent() : body.committer().toIdent();
    CommitBuilder commit = new CommitBuilder();
    commit.setMessage(message + "\n");
    commit.setCommitter(committer);
    commit.setAuthor(body.author() == null ? committer : body.author().toIdent());
    if ((message + committer + commit.getAuthor()).contains("\0")) {
      throw HttpError.invalid("message, author and committer must not contain a NUL character");
    }
    return commit;
  }

  private static void replaceFile(
      TreeEditor tree, String path, @Nullable String expectedSha, @Nullable ObjectId blobId)
      throws IOException {
    String rawPath = TreeEditor.toRawPath(path);
    TreeEditor.Entry previous = tree.getFile(rawPath);
    if (!previous.isPresent() && (blobId == null || expectedSha != null)) {
      throw HttpError.notFound("No file named " + path);
    }
    if (previous.isPresent()) {
      if (expectedSha == null) {
        throw HttpError.invalid("sha is required, because %s exists".formatted(path));
      }
      if (!previous.id().name().equalsIgnoreCase(expectedSha)) {
        throw new RefusedException(
            Code.CONFLICT, "%s does not match %s".formatted(path, expectedSha));
      }
    }
    tree.putFile(
        rawPath, blobId == null ? TreeEditor.Entry.ABSENT : createEntry(path, previous, blobId));
  }

  private static TreeEditor.Entry createEntry(
      String path, TreeEditor.Entry previous, ObjectId blobId) {
    if (FileMode.GITLINK.equals(previous.mode())) {
      throw HttpError.invalid(path + " is a submodule");
    }
    try {
      new ObjectChecker().checkPath(path);
    } catch (CorruptObjectException e) {
      throw createPathError(path);
    }
    return new TreeEditor.Entry(
        previous.isPresent() ? previous.mode() : FileMode.REGULAR_FILE.getBits(), blobId);
  }

  private static RuntimeException createPathError(String path) {
    return HttpError.invalid("The path is invalid, or conflicts with a file or directory: " + path);
  }

  private static byte[] decodeContent(FileBody body) {
    if (body.content() == null) {
      throw HttpError.invalid("content is required");
    }
    try {
      return Base64.getDecoder().decode(CharMatcher.whitespace().removeFrom(body.content()));
    } catch (IllegalArgumentException e) {
      throw HttpError.invalid("content is not valid Base64");
    }
  }
}
