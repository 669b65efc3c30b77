package dev.legate.server.git;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.proto.BranchAlias;
import dev.legate.federation.Federation;
import dev.legate.server.auth.ProjectAccess;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.function.Predicate;

/**
 * Reads the refs that a fetch sees, and keeps the stored names of provisional branches out of
 * clones while the link is up. A fetch waits for a rare claim, so that it shows every acknowledged
 * push. In a project that always has claims in flight, it omits their branches unless it names one.
 */
record FetchListings(SiteCluster cluster, Federation federation, RefListingCache listings) {
  /** With the claims of this many pushes in flight, nearly every fetch would wait. */
  private static final int MIN_OMITTED_PUSH_COUNT = 3;

  interface Visitor {
    void visitListing(ProjectHandle project, RefListing listing) throws IOException;
  }

  /**
   * Passes on a listing with the user's aliases.
   *
   * @param prefixes what the client has asked for; none means all refs
   * @param startNanos the listing has the writes that were acknowledged before this
   */
  void readListing(
      ProjectAccess access,
      ProtocolVersion version,
      List<String> prefixes,
      long startNanos,
      Visitor visitor)
      throws IOException {
    long projectId = access.projectId();
    cluster.countFetch(projectId);
    try (ProjectHandle project = cluster.readSince(projectId, startNanos)) {
      List<BranchAlias> claims = federation.listRecentClaims(project.view());
      Predicate<BranchAlias> isAwaited = selectAwaitedClaims(access, version, prefixes, claims);
      if (claims.stream().anyMatch(isAwaited)) {
        var _ = federation.awaitClaims(project.view(), isAwaited);
      } else {
        Optional<RefListing> listing = listings.findExact(project);
        if (listing.isPresent()) {
          visitor.visitListing(project, adaptListing(access, project, listing.get(), claims));
          return;
        }
      }
    }
    readLatestListing(access, visitor);
  }

  /** Passes on every ref under its stored name, as a copy of the whole project needs it. */
  void readStoredListing(ProjectAccess access, long startNanos, Visitor visitor)
      throws IOException {
    cluster.countFetch(access.projectId());
    try (ProjectHandle project = cluster.readSince(access.projectId(), startNanos)) {
      visitor.visitListing(project, listings.get(project));
    }
  }

  /** A listing that is newer than the snapshot would have branches whose claims that lacks. */
  private void readLatestListing(ProjectAccess access, Visitor visitor) throws IOException {
    try (Closer closer = Closer.create()) {
      ProjectHandle project;
      RefListing listing;
      Lock lock = listings.getUpdateLock(access.projectId());
      lock.lock();
      try {
        project = cluster.readStale(access.projectId());
        closer.register(project::close);
        listing = listings.get(project);
      } finally {
        lock.unlock();
      }
      List<BranchAlias> claims = federation.listRecentClaims(project.view());
      visitor.visitListing(project, adaptListing(access, project, listing, claims));
    }
  }

  private static Predicate<BranchAlias> selectAwaitedClaims(
      ProjectAccess access,
      ProtocolVersion version,
      List<String> prefixes,
      List<BranchAlias> claims) {
    // A request of version 0 does not tell which refs the client needs.
    boolean omitsUnnamed =
        version == ProtocolVersion.V2
            && claims.stream().map(BranchAlias::getCreatedAtMillis).distinct().count()
                >= MIN_OMITTED_PUSH_COUNT;
    Predicate<String> isRequested =
        omitsUnnamed
            ? Set.copyOf(prefixes)::contains
            : name -> prefixes.isEmpty() || prefixes.stream().anyMatch(name::startsWith);
    return alias ->
        isRequested.test(alias.getStoredRef())
            || (isRequested.test(alias.getName()) && alias.getUserId() != access.principal().id());
  }

  private static RefListing adaptListing(
      ProjectAccess access, ProjectHandle project, RefListing listing, List<BranchAlias> claims)
      throws IOException {
    return AliasedListings.forFetch(listing, access, project.view())
        .withoutRefs(Lists.transform(claims, BranchAlias::getStoredRef));
  }
}
