package dev.legate.core.site;

import dev.legate.core.proto.SiteState;

/**
 * Orders the periods in which one site has stored one project: by incarnation, and then by join
 * count. A site that subscribes again replays the records of its earlier memberships, and must not
 * act on them.
 */
public final class MembershipIds {
  private MembershipIds() {}

  public static long getId(SiteState member) {
    return getFirstId(member.getIncarnation()) + member.getJoinCount();
  }

  public static long getFirstId(int incarnation) {
    return (long) Incarnations.toOrdinal(incarnation) << Integer.SIZE;
  }
}
