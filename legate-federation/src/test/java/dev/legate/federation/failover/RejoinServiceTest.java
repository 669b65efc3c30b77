package dev.legate.federation.failover;

import static dev.legate.core.site.Incarnations.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.Term;
import dev.legate.federation.proto.SiteReport;
import org.junit.jupiter.api.Test;

class RejoinServiceTest {
  /** The site serves in a history that {@code austin} leads, and that the caller has never seen. */
  private final SiteReport report =
      SiteReport.newBuilder().setAdmitted(true).setTerm(createTerm("austin", FIRST + 1)).build();

  @Test
  void siteOfACompetingHistoryRejoinsOnlyALaterTerm() {
    assertThat(followsOtherPrimary(createTerm("bangalore", FIRST + 2))).isFalse();
    assertThat(followsOtherPrimary(createTerm("bangalore", FIRST))).isTrue();
  }

  private boolean followsOtherPrimary(Term caller) {
    return RejoinService.followsOtherPrimary(report, caller, /* sealed= */ false);
  }

  private static Term createTerm(String site, int incarnation) {
    return Term.newBuilder().setSite(site).setIncarnation(incarnation).build();
  }
}
