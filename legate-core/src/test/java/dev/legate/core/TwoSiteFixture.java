package dev.legate.core;

/**
 * Gives each test one project at the primary {@code frankfurt} and the replica {@code bangalore}.
 */
public abstract class TwoSiteFixture {
  protected final TestSite frankfurt = new TestSite("frankfurt");
  protected final TestSite bangalore = new TestSite("bangalore");

  protected TwoSiteFixture() {
    TestSite.createProject(frankfurt, bangalore);
  }
}
