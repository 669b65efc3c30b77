package dev.legate.federation.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.Term;
import dev.legate.federation.proto.SiteReport;
import org.junit.jupiter.api.Test;

/** Austin's catalog has retired Bangalore's incarnation 0, and Bangalore has rejoined since. */
class SealReportsTest {
  private static final Term FOUNDING_TERM = Term.newBuilder().setSite("frankfurt").build();
  private static final Term PROMOTED_TERM =
      Term.newBuilder().setSite("austin").setIncarnation(101).build();

  @Test
  void promotionSealsAnIncarnationThatOnlyTheLostPrimaryAdmitted() {
    assertThat(SealReports.hasSealed(createJudge(PROMOTED_TERM), createRejoined(FOUNDING_TERM)))
        .isTrue();
  }

  @Test
  void catalogThatOnlyLacksTheRejoinSealsNothing() {
    assertThat(SealReports.hasSealed(createJudge(FOUNDING_TERM), createRejoined(FOUNDING_TERM)))
        .isFalse();
    assertThat(SealReports.hasSealed(createJudge(FOUNDING_TERM), createRejoined(PROMOTED_TERM)))
        .isFalse();
    assertThat(SealReports.hasSealed(createJudge(PROMOTED_TERM), createRejoined(PROMOTED_TERM)))
        .isFalse();
  }

  @Test
  void siteThatAwaitsTheCatalogOfItsRejoinIsNotSealed() {
    SiteReport rejoining = createRejoined(FOUNDING_TERM).toBuilder().setAdmitted(false).build();

    assertThat(SealReports.hasSealed(createJudge(PROMOTED_TERM), rejoining)).isFalse();
  }

  private static SiteReport createJudge(Term term) {
    return SiteReport.newBuilder()
        .setAdmitted(true)
        .setTerm(term)
        .setReceiver(SiteState.newBuilder().setName("bangalore").setRetired(true))
        .build();
  }

  private static SiteReport createRejoined(Term term) {
    return SiteReport.newBuilder()
        .setAdmitted(true)
        .setTerm(term)
        .setIncarnation(101)
        .setFirstIncarnation(101)
        .build();
  }
}
