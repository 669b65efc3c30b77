package dev.legate.federation;

import static java.util.stream.Collectors.toMap;

import com.google.common.base.Ascii;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Refusal;
import dev.legate.core.ref.RefNames;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;

/** Counts, by kind, the users' writes that this node refused because a site was disconnected. */
public record CutRefusals(MeterRegistry meters) {
  private static final String METER_NAME = "legate.cut.refusals";
  private static final String KIND_TAG = "kind";

  /** Does nothing unless {@code refusal} is due to a cut. */
  public void countRefusal(String kind, Refusal refusal) {
    if (refusal.getCode() == Refusal.Code.SITE_DISCONNECTED) {
      meters.counter(METER_NAME, KIND_TAG, kind).increment();
    }
  }

  /** Ignores background work, which has no actor and retries by itself. */
  void countRefusal(Command command, Refusal refusal) {
    if (command.getActor().getUserId() != 0
        && refusal.getCode() == Refusal.Code.SITE_DISCONNECTED) {
      countRefusal(getKind(command, refusal), refusal);
    }
  }

  /** Returns the counts since this node started. */
  public Map<String, Long> getCountsByKind() {
    return meters.find(METER_NAME).counters().stream()
        .collect(toMap(CutRefusals::getKind, counter -> (long) counter.count()));
  }

  private static String getKind(Counter counter) {
    return String.valueOf(counter.getId().getTag(KIND_TAG));
  }

  private static String getKind(Command command, Refusal refusal) {
    return switch (command.getKindCase()) {
      case PUSH ->
          Scopes.isTagScope(refusal.getSubject())
              ? "push_tag"
              : RefNames.isBranch(refusal.getSubject()) ? "push_branch" : "push_other";
      case CATALOG -> Ascii.toLowerCase(command.getCatalog().getKindCase().name());
      case REVIEW -> "review_" + Ascii.toLowerCase(command.getReview().getKindCase().name());
      default -> Ascii.toLowerCase(command.getKindCase().name());
    };
  }
}
