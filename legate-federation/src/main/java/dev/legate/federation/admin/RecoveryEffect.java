package dev.legate.federation.admin;

import dev.legate.core.proto.Command;
import dev.legate.federation.proto.DigestRequest;
import dev.legate.federation.proto.IncarnationReply;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * I/O that a {@link Recovery} asks of its driver, which passes any answer to {@code completion}.
 */
public sealed interface RecoveryEffect {
  /** The peer stores the incarnation if it is the highest of this site, and answers the highest. */
  record AnnounceIncarnation(String peer, int incarnation, Consumer<IncarnationReply> completion)
      implements RecoveryEffect {}

  /** Fails unless the operator has stated the restore count, which no peer can tell. */
  record RequireRestoreCount() implements RecoveryEffect {}

  /** Commits this site's new incarnation, so that a repeated recovery takes no other. */
  record StoreIncarnation(int incarnation) implements RecoveryEffect {}

  /** Runs the {@link Handshake} at the peer with {@code options}, and then at this site. */
  record ExchangeDigests(
      String peer,
      List<Long> projectIds,
      DigestRequest options,
      Consumer<List<DigestPair>> completion)
      implements RecoveryEffect {}

  /** Commits {@code command} in each project. A lasting refusal is no failure. */
  record Commit(List<Long> projectIds, Command command) implements RecoveryEffect {}

  /** Erases the copies that an administrator has chosen to replace with the primary's. */
  record DiscardRescuedHistories() implements RecoveryEffect {}

  /** Leaves the streams time to deliver the projects that are listed by peer. */
  record Pause(List<Map.Entry<String, Long>> incompleteProjects) implements RecoveryEffect {}

  /** Ends the recovery. Without {@code writable}, the site has used up its incarnations. */
  record Finish(boolean writable) implements RecoveryEffect {}
}
