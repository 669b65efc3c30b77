package dev.legate.testing.history;

import com.google.common.collect.Maps;
import dev.legate.testing.history.Action.CreateBranch;
import dev.legate.testing.history.Action.ReadOwnBranch;
import dev.legate.testing.history.Action.UpdateOwnBranch;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Each new branch survives once, gets its name unless another one competes for it, and is what its
 * creator reads under that name.
 */
final class NewBranchCheck extends Check {
  private final List<Operation<CreateBranch>> creations;
  private final Map<String, Operation<UpdateOwnBranch>> updatesByOldId;

  NewBranchCheck(History history) {
    super(history);
    creations = history.selectAll(CreateBranch.class);
    updatesByOldId =
        Maps.uniqueIndex(
            history.selectAll(UpdateOwnBranch.class), update -> update.action().oldId());
  }

  @Override
  void run() {
    creations.forEach(this::checkCreation);
    history.selectAcknowledged(ReadOwnBranch.class).forEach(this::checkRead);
  }

  private void checkCreation(Operation<CreateBranch> creation) {
    Map<String, String> refs = history.getReferenceState(creation.project()).refs();
    String firstId = creation.action().commitId();
    Optional<Operation<UpdateOwnBranch>> update = Optional.ofNullable(updatesByOldId.get(firstId));
    String secondId = update.map(push -> push.action().newId()).orElse(firstId);
    Map<String, String> holders =
        Maps.filterValues(refs, id -> id.equals(firstId) || id.equals(secondId));
    if (holders.size() > 1) {
      report(Promise.P1, "A push was applied more than once", creation, holders);
    } else if (creation.wasAcknowledged() && holders.isEmpty()) {
      report(Promise.P1, "An acknowledged push was lost", creation);
    } else if (creation.wasRefused() && !holders.isEmpty()) {
      report(Promise.P6, "A refused push took effect", creation, holders);
    } else if (!holders.isEmpty()
        && !holders.containsKey(creation.action().ref())
        && refs.keySet().stream()
            .noneMatch(ref -> LeaseMoves.overlaps(ref, creation.action().ref()))) {
      report(Promise.RECOVERY, "A new branch did not get its free name", creation, holders);
    }
    update.ifPresent(push -> {
      if (push.wasAcknowledged() && !holders.containsValue(secondId)) {
        report(Promise.P1, "An acknowledged push was lost", push);
      } else if (push.wasRefused() && holders.containsValue(secondId)) {
        report(Promise.P6, "A refused push took effect", push);
      }
    });
  }

  private void checkRead(Operation<ReadOwnBranch> read) {
    ReadOwnBranch action = read.action();
    Operation<UpdateOwnBranch> update = updatesByOldId.get(action.firstId());
    boolean isValid =
        action.id().equals(action.firstId())
            ? update == null || !update.mustBeVisibleTo(read)
            : update != null && action.id().equals(update.action().newId());
    if (!isValid) {
      report(Promise.P4, "A name did not show its creator's last push", read);
    }
  }
}
