package dev.legate.server.git;

import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.ref.RefNames;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;

/** Answers the request with which a push begins. */
final class PushAdvertiser {
  private static final String CAPABILITIES =
      "report-status delete-refs side-band-64k quiet atomic ofs-delta push-options ";

  private final SiteLog cluster;
  private final RefListingCache listings;
  private final FormerTips formerTips = new FormerTips();

  PushAdvertiser(SiteLog cluster, RefListingCache listings) {
    this.cluster = cluster;
    this.listings = listings;
  }

  /** Writes the refs that a client can push to, which excludes review refs. Does not flush. */
  void writeAdvertisement(ProjectAccess access, PushClient client, OutputStream output)
      throws IOException {
    access.require(Permission.WRITE);
    RefListing listing;
    List<ObjectId> knownIds;
    long generation;
    try (ProjectHandle project = cluster.read(access.projectId())) {
      generation = project.view().requests().getGeneration(access.principal().id());
      listing = AliasedListings.forPush(listings.get(project), access.getAliases(project.view()));
      knownIds =
          formerTips.list(project, RefNames.BRANCH_PREFIX + access.project().getDefaultBranch());
    }
    listing.writePushAdvertisement(
        CAPABILITIES + client.encodeGeneration(generation), knownIds, output);
  }
}
