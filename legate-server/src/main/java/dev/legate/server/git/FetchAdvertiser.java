package dev.legate.server.git;

import com.google.common.collect.ImmutableList;
import dev.legate.cluster.ProjectHandle;
import dev.legate.core.proto.RefState;
import dev.legate.core.ref.RefNames;
import dev.legate.storage.TipCheck;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PacketLineOut;

/**
 * Lists refs for a fetch. Review and imported refs are streamed from the database, and only if
 * requested.
 */
final class FetchAdvertiser {
  private static final List<String> V2_CAPABILITIES =
      List.of(
          "version 2",
          PacketLines.AGENT,
          "ls-refs=unborn",
          "fetch=shallow wait-for-done filter",
          "server-option",
          PacketLines.OBJECT_FORMAT);
  private static final String V0_CAPABILITIES =
      "multi_ack multi_ack_detailed thin-pack side-band side-band-64k ofs-delta shallow deepen-since deepen-not"
          + " deepen-relative no-progress include-tag allow-tip-sha1-in-want allow-reachable-sha1-in-want filter "
          + PacketLines.OBJECT_FORMAT
          + " "
          + PacketLines.AGENT;

  /** The refs that a {@link RefListing} lacks, in Git's order. */
  private static final ImmutableList<String> UNLISTED_PREFIXES =
      ImmutableList.of(RefNames.CHANGES_PREFIX, RefNames.IMPORTED_PREFIX, RefNames.PULL_PREFIX);

  private final ProjectHandle project;
  private final WithheldRefs withheld;
  private final RefListing listing;
  private final String headTarget;
  private final OutputStream output;
  private final PacketLineOut packets;

  /** In version 0, what follows the first ref. */
  private String pendingCapabilities = "";

  FetchAdvertiser(
      ProjectHandle project, RefListing listing, String defaultBranch, OutputStream output)
      throws IOException {
    this.project = project;
    this.withheld = WithheldRefs.find(project, listing);
    this.listing = withheld.removeFrom(listing);
    this.headTarget = RefNames.BRANCH_PREFIX + defaultBranch;
    this.output = output;
    packets = PacketLines.newWriter(output);
  }

  static void writeV2Capabilities(OutputStream output) throws IOException {
    PacketLineOut packets = PacketLines.newWriter(output);
    for (String capability : V2_CAPABILITIES) {
      packets.writeString(capability + "\n");
    }
    packets.end();
  }

  /** Answers {@code ls-refs}, and adds {@code computedRefs}, which are stored nowhere. */
  void writeV2Refs(FetchCommand command, Map<String, ObjectId> computedRefs) throws IOException {
    boolean peel = command.arguments().contains("peel");
    List<String> prefixes = removeRedundantPrefixes(command.listValues("ref-prefix"));
    (command.requiresAllRefs() ? withheld.listNames() : prefixes)
        .forEach(withheld::requireAvailable);
    requireAnyBranch();
    for (String prefix : prefixes) {
      if (Constants.HEAD.startsWith(prefix)) {
        writeV2Head(command);
      }
      listing.writeMatching(prefix, peel, output);
      for (String unlisted : UNLISTED_PREFIXES) {
        if (prefix.startsWith(unlisted) || unlisted.startsWith(prefix)) {
          writeUnlistedRefs(prefix.startsWith(unlisted) ? prefix : unlisted);
        }
      }
    }
    for (Map.Entry<String, ObjectId> ref : computedRefs.entrySet()) {
      writeRefLine(ref.getValue().name() + " " + ref.getKey());
    }
    packets.end();
  }

  /** Lists every ref, because a version 0 client can fetch only the names that it was shown. */
  void writeV0Refs(boolean stateless) throws IOException {
    requireAnyBranch();
    Optional<ListedRef> head = listing.find(headTarget);
    pendingCapabilities =
        "\0"
            + V0_CAPABILITIES
            + (stateless ? " no-done" : "")
            + (head.isPresent() ? " symref=HEAD:" + headTarget : "");
    if (head.isPresent()) {
      writeRefLine(head.get().id().name() + " HEAD");
    }
    // The protocol requires the order of names, so review refs go between the others.
    Deque<String> reviewPrefixes = new ArrayDeque<>(UNLISTED_PREFIXES);
    for (ListedRef ref : listing.list("")) {
      String name = ref.name().toStringUtf8();
      while (!reviewPrefixes.isEmpty() && reviewPrefixes.getFirst().compareTo(name) < 0) {
        writeUnlistedRefs(reviewPrefixes.removeFirst());
      }
      writeRefLine(ref.formatIdAndName());
      if (ref.peeledId() != null) {
        writeRefLine(ref.peeledId().name() + " " + name + "^{}");
      }
    }
    for (String prefix : reviewPrefixes) {
      writeUnlistedRefs(prefix);
    }
    if (!pendingCapabilities.isEmpty()) {
      writeRefLine(ObjectId.zeroId().name() + " capabilities^{}");
    }
    packets.end();
  }

  /**
   * Returns sorted prefixes of which none starts with another. No prefix at all matches any name.
   */
  static List<String> removeRedundantPrefixes(List<String> prefixes) {
    List<String> disjoint = new ArrayList<>();
    for (String prefix : prefixes.stream().sorted().toList()) {
      if (disjoint.isEmpty() || !prefix.startsWith(disjoint.getLast())) {
        disjoint.add(prefix);
      }
    }
    return disjoint.isEmpty() ? List.of("") : disjoint;
  }

  /** Git would report an empty repository, and show no notice. */
  private void requireAnyBranch() {
    if (withheld.contains(headTarget) && listing.list(RefNames.BRANCH_PREFIX).isEmpty()) {
      withheld.requireAvailable(headTarget);
    }
  }

  private void writeV2Head(FetchCommand command) throws IOException {
    String target = command.arguments().contains("symrefs") ? " symref-target:" + headTarget : "";
    Optional<ListedRef> head = listing.find(headTarget);
    if (head.isPresent()) {
      packets.writeString(head.get().id().name() + " HEAD" + target + "\n");
    } else if (!target.isEmpty()
        && command.arguments().contains("unborn")
        && !withheld.contains(headTarget)) {
      packets.writeString("unborn HEAD" + target + "\n");
    }
  }

  private void writeRefLine(String line) throws IOException {
    packets.writeString(line + pendingCapabilities + "\n");
    pendingCapabilities = "";
  }

  /** Omits a ref that cannot be fetched, which would fail every {@code git clone --mirror}. */
  private void writeUnlistedRefs(String prefix) throws IOException {
    try (TipCheck check =
        project.objects().openTipCheck(project.view(), TipCheck.Scope.REVIEW_REFS)) {
      Predicate<RefState> writer =
          ref -> {
            try {
              if (check.passesAllTips()
                  || check.findFault(ObjectId.fromString(ref.getObjectId())).isEmpty()) {
                writeRefLine(ref.getObjectId() + " " + ref.getName());
              }
              return true;
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          };
      if (prefix.startsWith(RefNames.IMPORTED_PREFIX)) {
        project.view().refs().scan(prefix, writer);
      } else {
        project.view().refs().scanReviewRefs(prefix, writer);
      }
    }
  }
}
