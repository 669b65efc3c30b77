package dev.legate.server.repository;

import dev.legate.cluster.ProjectHandle;
import dev.legate.core.ref.RefNames;
import dev.legate.federation.Federation;
import dev.legate.server.http.RequestContext;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Opens a project for a request that may name or list a branch whose claim is about to end. */
public final class BranchReads {
  private static final Pattern LIST_PATH =
      Pattern.compile(".*/(branches|branch-options|git/refs(/heads)?|git/matching-refs/.*)");

  private BranchReads() {}

  /** A name that occurs in the URL by chance only delays the request by a round trip. */
  public static ProjectHandle readProject(Federation federation, RequestContext request) {
    return federation.readAfterClaims(
        request.access().projectId(),
        alias ->
            LIST_PATH.matcher(request.http().path()).matches()
                || (request.findPrincipal().filter(user -> user.id() == alias.getUserId()).isEmpty()
                    && mentionsBranch(request, RefNames.shortenBranch(alias.getName()))));
  }

  private static boolean mentionsBranch(RequestContext request, String branch) {
    return Stream.concat(
            request.http().pathParamMap().values().stream(),
            request.http().queryParamMap().values().stream().flatMap(List::stream))
        .anyMatch(value -> value.contains(branch));
  }
}
