package dev.legate.core.alias;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Pushes as Git does for ordinary users, and runs the claims of any number of sites. */
abstract class AliasFixture extends TwoSiteFixture {
  static final Actor ASHA = Actor.newBuilder().setUserId(77).setLogin("asha").build();
  static final Actor BEN = Actor.newBuilder().setUserId(78).setLogin("ben").build();

  private final List<TestSite> sites = new ArrayList<>(List.of(frankfurt, bangalore));

  TestSite addSite(String name) {
    TestSite site = new TestSite(name);
    sites.add(site);
    JoinSites.Builder join = JoinSites.newBuilder();
    sites.forEach(member -> join.addSites(member.name));
    frankfurt.accept(Command.newBuilder().setJoinSites(join));
    exchangeRecords();
    return site;
  }

  static Command.Builder buildPush(TestSite site, Actor actor, String branch, int commit) {
    Command.Builder command = site.buildPush(branch, commit).setActor(actor);
    command
        .getPushBuilder()
        .setAllowsProvisional(true)
        .getUpdatesBuilder(0)
        .setOldId(getVisibleId(site, actor, branch));
    return command;
  }

  static void push(TestSite site, Actor actor, String branch, int commit) {
    site.accept(buildPush(site, actor, branch, commit));
  }

  static String getVisibleId(TestSite site, Actor actor, String branch) {
    return new AliasView(site.view(), actor.getUserId())
        .refs()
        .getObjectId(RefNames.BRANCH_PREFIX + branch);
  }

  /** Returns the number of each stored branch's commit, without {@code main}. */
  static Map<String, Integer> listBranches(TestSite site) {
    return listBranches(site.view().refs());
  }

  static Map<String, Integer> listBranches(RefView refs) {
    Map<String, Integer> commits = new TreeMap<>();
    refs.list(RefNames.BRANCH_PREFIX)
        .forEach(ref ->
            commits.put(
                RefNames.shortenBranch(ref.getName()), Integer.parseInt(ref.getObjectId(), 16)));
    commits.remove("main");
    return commits;
  }

  void exchangeRecords() {
    List<TestSite> replicas = sites.subList(1, sites.size());
    replicas.forEach(replica -> replica.deliverTo(frankfurt));
    replicas.forEach(frankfurt::deliverTo);
  }

  /** Heals the links, and requires every claim to end. */
  void finishClaims() {
    for (int round = 0; round < 8; round++) {
      exchangeRecords();
      sites.forEach(this::advanceClaims);
    }
    sites.forEach(site -> assertThat(PendingClaims.listSince(site.view(), 0)).isEmpty());
  }

  private void advanceClaims(TestSite site) {
    ClaimPlan plan = ClaimPlan.create(site.view());
    plan.ready().forEach(alias -> site.accept(ClaimPlan.toClaim(alias, /* abandon= */ false)));
    plan.waitingByOwner()
        .forEach((owner, waiting) ->
            sites.stream()
                .filter(other -> other.name.equals(owner))
                .forEach(other -> other.apply(ClaimPlan.toCession(site.name, waiting))));
  }
}
