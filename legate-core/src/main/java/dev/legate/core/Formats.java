package dev.legate.core;

import com.google.common.primitives.Ints;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.FormatLevels;
import java.util.Collection;

/** The rules by which the {@link FormatLevels} of the sites rise, and how commands carry them. */
public final class Formats {
  private Formats() {}

  /** Returns {@code stored} with this release's minimum, which a stop of the whole site reaches. */
  public static FormatLevels applyMinimum(FormatLevels stored) {
    return stored.toBuilder()
        .setSupported(Math.max(stored.getSupported(), FormatVersion.OLDEST_ACTIVE))
        .setAccepted(Math.max(stored.getAccepted(), FormatVersion.OLDEST_ACTIVE))
        .setActive(Math.max(stored.getActive(), FormatVersion.OLDEST_ACTIVE))
        .build();
  }

  /** Returns whether a site with {@code levels} has finished its upgrade to this release. */
  public static boolean isCurrent(FormatLevels levels) {
    return levels.getActive() >= FormatVersion.CURRENT;
  }

  /**
   * Returns a site's next levels. The primary accepts a version once all sites support it, and
   * activates it once all accept it. Any site follows another that is ahead.
   *
   * @param supported the newest version that all nodes of the site have just reported
   * @param peers the last report of each site that this one exchanges records with, or the default
   *     instance for a site without one
   */
  public static FormatLevels computeNextLevels(
      FormatLevels own, int supported, boolean isPrimary, Collection<FormatLevels> peers) {
    int acceptable = isPrimary ? supported : 0;
    int activatable = isPrimary ? own.getAccepted() : 0;
    int acceptedElsewhere = 0;
    int activeElsewhere = 0;
    for (FormatLevels peer : peers) {
      acceptable = Math.min(acceptable, peer.getSupported());
      activatable = Math.min(activatable, peer.getAccepted());
      acceptedElsewhere = Math.max(acceptedElsewhere, peer.getAccepted());
      activeElsewhere = Math.max(activeElsewhere, peer.getActive());
    }
    int accepted = Ints.max(own.getAccepted(), acceptable, Math.min(supported, acceptedElsewhere));
    return own.toBuilder()
        .setSupported(supported)
        .setAccepted(accepted)
        .setActive(Ints.max(own.getActive(), activatable, Math.min(accepted, activeElsewhere)))
        .build();
  }

  /** Returns {@code command} as a site with {@code levels} proposes it. */
  public static Command stampCommand(Command command, FormatLevels levels) {
    return command.toBuilder()
        .setFormatVersion(levels.getActive())
        .setAcceptedFormatVersion(
            levels.getAccepted() > levels.getActive() ? levels.getAccepted() : 0)
        .build();
  }

  /**
   * Returns the newest version that {@code command} can store. Every node that evaluates the
   * command gets the same result, whatever its release.
   */
  public static int getAcceptedVersion(Command command) {
    return Ints.max(
        command.getFormatVersion(),
        command.getAcceptedFormatVersion(),
        FormatVersion.OLDEST_ACTIVE);
  }
}
