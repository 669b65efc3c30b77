package dev.legate.core.review;

import dev.legate.core.CommandContext;
import dev.legate.core.kv.Key;
import dev.legate.core.proto.Attention;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.WriteStamp;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects one command's changes to the users whom a review waits for. */
public final class AttentionSet {
  private final CommandContext context;
  private final int number;
  private final Map<Long, Attention> changesByUserId = new LinkedHashMap<>();

  public AttentionSet(CommandContext context, int number) {
    this.context = context;
    this.number = number;
  }

  /** Adds {@code users} except the actor. {@code action} completes a sentence about the actor. */
  public void addOthers(List<ReviewUser> users, String action) {
    for (ReviewUser user : users) {
      // An imported user without an account has the ID 0.
      if (user.getId() != 0 && user.getId() != context.actor().getUserId()) {
        add(user, context.actor().getLogin() + " " + action);
      }
    }
  }

  /** Also renews a present entry, so that it outlasts an earlier removal at another site. */
  public void add(ReviewUser user, String reason) {
    changesByUserId.put(
        user.getId(), createEntry(user).setRequired(true).setReason(reason).build());
  }

  public void remove(ReviewUser user) {
    changesByUserId.remove(user.getId());
    if (context
        .view()
        .tables()
        .find(ReviewTables.ATTENTION, Key.of(number).add(user.getId()))
        .filter(Attention::getRequired)
        .isPresent()) {
      changesByUserId.put(user.getId(), createEntry(user).build());
    }
  }

  /** Removes the entries that {@code closing} hides, as of that time, so later additions stay. */
  void removeUpTo(WriteStamp closing) {
    context.view().tables().list(ReviewTables.ATTENTION, Key.of(number)).stream()
        .filter(entry ->
            entry.getRequired() && entry.getStamp().getLogicalTime() <= closing.getLogicalTime())
        .map(entry -> createEntry(entry.getUser()).setStamp(closing).build())
        .forEach(removal -> changesByUserId.put(removal.getUser().getId(), removal));
  }

  public void emitChanges() {
    for (Attention entry : changesByUserId.values()) {
      ReviewEmitter.emit(context, number, ReviewChange.newBuilder().setAttention(entry));
    }
  }

  private Attention.Builder createEntry(ReviewUser user) {
    return Attention.newBuilder().setUser(user).setStamp(WriteStamps.create(context));
  }
}
