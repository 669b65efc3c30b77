package dev.legate.testing.federation;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestException;
import dev.legate.testing.benchmark.federation.TrackedBranch;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ForwardingTest {
  private static final int LARGE_PUSH_BYTES = 6 << 20;

  private final TestCluster cluster = TestCluster.shared();
  private final TestSite frankfurt = cluster.primary();
  private final TestSite bangalore = cluster.replica();
  private final TestUser user = cluster.createUser("asha");
  private final TestProject project = cluster.createProjectWithMain(user);
  private final TrackedBranch branch = new TrackedBranch(user, project, "fix-login");

  @Test
  void forwardedPushIsReadableOnEveryNodeOfTheForwardingSite() {
    branch.push(frankfurt);
    cluster.awaitConvergence();

    for (TestNode node : bangalore.nodes()) {
      branch.push(node);
      bangalore.nodes().forEach(branch::verifyContent);
    }

    assertThat(branch.readHistory(bangalore).findValuesAsText("site")).containsOnly("frankfurt");
  }

  @Test
  void forwardedCreationBringsTheLeaseBack() {
    branch.push(bangalore, "exclusive");
    branch.push(bangalore);

    assertThat(branch.readHistory(bangalore).findValuesAsText("site"))
        .containsExactly("frankfurt", "bangalore");
  }

  @Test
  void largeForwardedPackCrossesTheLinkOnce() {
    branch.push(frankfurt);
    cluster.awaitConvergence();
    double sentBefore = cluster.sumMetric(frankfurt, "legate_stream_sent_bytes_total");

    branch.tryPush(bangalore, LARGE_PUSH_BYTES).requireAcknowledged();
    cluster.awaitConvergence();

    cluster.sites().forEach(branch::verifyContent);
    assertThat(cluster.sumMetric(frankfurt, "legate_stream_sent_bytes_total") - sentBefore)
        .isPositive()
        .isLessThan(LARGE_PUSH_BYTES / 10.0);
  }

  @Test
  void creationBorrowsTheLeaseOfADeletedBranchBelowTheName() throws IOException {
    TrackedBranch nested = new TrackedBranch(user, project, "fix-login/part");
    nested.push(bangalore);
    SmartHttpClient client = bangalore.smartHttp(user, project);
    client
        .push(RefCommand.delete(nested.ref(), client.listRefs().get(nested.ref())), new byte[0])
        .requireAcknowledged();
    cluster.awaitConvergence();
    assertThat(nested.getOwner(frankfurt)).isEqualTo("bangalore");

    branch.push(frankfurt);
    cluster.awaitConvergence();
    branch.verifyContent(bangalore);
    assertThat(branch.getOwner(frankfurt)).isEqualTo("frankfurt");
    waitUntil("the lease's return", () -> nested.getOwner(frankfurt).equals("bangalore"));
  }

  @Test
  void lostReplyGivesAnUnknownOutcomeAndOneEffect() {
    branch.push(frankfurt);
    cluster.awaitConvergence();
    cluster.cutLinkOneWay(frankfurt, bangalore);

    PushReport report = branch.tryPush(bangalore, TrackedBranch.SMALL_PUSH_BYTES);
    cluster.healLink();
    cluster.awaitConvergence();

    assertThat(report.isAcknowledged()).isFalse();
    // On a slow machine the cut is detected first, and the push is refused.
    assertThat(branch.readHistory(frankfurt))
        .hasSizeBetween(1, report.isOutcomeUnknown() ? 2 : 1)
        .isEqualTo(branch.readHistory(bangalore));
  }

  @Test
  void cutRefusesForwardsAndLeaseChangesWithoutEffect() {
    TrackedBranch remote = new TrackedBranch(user, project, "bangalore/topic");
    branch.push(frankfurt);
    remote.push(bangalore);
    cluster.awaitConvergence();
    cluster.cutLinkAndAwaitDetection();

    PushReport report = branch.tryPush(bangalore, TrackedBranch.SMALL_PUSH_BYTES);
    assertThat(report.isOutcomeUnknown()).isFalse();
    assertThat(report.rejections().get(branch.ref())).contains("frankfurt");
    for (TestSite site : cluster.sites()) {
      assertRefusedAsDisconnected(() -> branch.moveLease(site, bangalore));
      assertRefusedAsDisconnected(() -> remote.moveLease(site, frankfurt));
    }
    remote.push(bangalore);
    assertThat(remote.readHistory(bangalore).findValuesAsText("final"))
        .containsExactly("true", "false");

    cluster.healLink();
    cluster.awaitConvergence();
    for (TestSite site : cluster.sites()) {
      branch.verifyContent(site);
      remote.verifyContent(site);
      assertThat(branch.getOwner(site)).isEqualTo("frankfurt");
      assertThat(remote.getOwner(site)).isEqualTo("bangalore");
    }
  }

  @Test
  void projectCreatedThroughTheReplicaIsWritableThereAtOnce() {
    bangalore.api(user).post("/api/v3/user/repos", Map.of("name", "created-in-bangalore"));
    cluster.cutLink();
    TrackedBranch first =
        new TrackedBranch(
            user, new TestProject(user.login(), "created-in-bangalore"), "bangalore/first");

    first.push(bangalore);

    first.verifyContent(bangalore);
  }

  @Test
  void personalScopesFollowTheUsersFirstPush() {
    new TrackedBranch(user, project, "bangalore/topic").push(bangalore);

    for (String prefix : List.of("", "users/")) {
      TrackedBranch personal = new TrackedBranch(user, project, prefix + user.login() + "/topic");
      waitUntil("personal scope", () -> personal.getOwner(bangalore).equals("bangalore"));
    }
  }

  @Test
  void pinKeepsANewBranchAtItsSite() {
    TrackedBranch pinned = new TrackedBranch(user, project, "release/next");
    bangalore
        .runCli(user, "lease", "pin", project.fullName(), "release/", "frankfurt")
        .requireSuccess();
    String[] explainCommand = {"lease", "explain", project.fullName(), "release/next"};
    assertThat(bangalore.runCli(user, explainCommand).output())
        .contains("can create the branch provisionally");

    pinned.push(bangalore);
    cluster.awaitConvergence();

    assertThat(bangalore.runCli(user, explainCommand).output())
        .contains("is owned by frankfurt", "pinned to frankfurt", "are forwarded")
        .doesNotContain("provisionally");
    assertThat(
            bangalore
                .runCli(user, "lease", "list", project.fullName(), "--site", "frankfurt")
                .output())
        .contains("refs/heads/release/next")
        .doesNotContain("refs/heads/bangalore");
  }

  @Test
  void organizationDefaultAppliesToExistingAndNewProjects() {
    String organization = user.login() + "-team";
    RestClient api = frankfurt.api(user);
    frankfurt
        .api(cluster.admin())
        .post("/api/v3/admin/organizations", Map.of("login", organization, "admin", user.login()));
    api.post("/api/v3/orgs/" + organization + "/repos", Map.of("name", "earlier"));

    bangalore
        .runCli(cluster.admin(), "lease", "set-default", organization, "refs/heads", "bangalore")
        .requireSuccess();
    api.post("/api/v3/orgs/" + organization + "/repos", Map.of("name", "later"));

    for (String name : List.of("earlier", "later")) {
      TrackedBranch unborn =
          new TrackedBranch(user, new TestProject(organization, name), "any-name");
      waitUntil("default in " + name, () -> unborn.getOwner(bangalore).equals("bangalore"));
    }
    assertThat(branch.getOwner(bangalore)).isEqualTo("frankfurt");
  }

  private static void assertRefusedAsDisconnected(Runnable request) {
    assertThatThrownBy(request::run)
        .isInstanceOfSatisfying(
            RestException.class,
            e -> assertThat(e.response().errorCode()).isEqualTo("site_disconnected"));
  }
}
