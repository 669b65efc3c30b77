package dev.legate.testing.catalog;

import static dev.legate.testing.federation.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A CI system at each site fetches the branch that each {@code push} event names. */
class ProvisionalWebhookTest {
  private static final String REF = "refs/heads/feature/x";
  private static final String STORED_REF = "refs/heads/bangalore/feature/x";

  private final TestCluster cluster = TestCluster.shared();
  private final TestUser author = cluster.createUser("asha");
  private final TestUser builder = cluster.createUser("ci");
  private final TestProject project = cluster.createProjectWithMain(author, builder);
  private final StockGit git;

  /** "SITE REF" for each event whose branch was advertised when the event arrived. */
  private final List<String> builds = new CopyOnWriteArrayList<>();

  @AutoClose private final WebhookReceiver replicaReceiver = new WebhookReceiver();
  @AutoClose private final WebhookReceiver primaryReceiver = new WebhookReceiver();

  ProvisionalWebhookTest(@TempDir Path directory) throws IOException {
    cluster.awaitConvergence();
    git = StockGit.clone(directory, cluster.replica().remoteUrl(author, project));
    git.run("switch", "--create", "feature/x");
    addHook(cluster.replica(), replicaReceiver);
    addHook(cluster.primary(), primaryReceiver);
  }

  @Test
  void connectedPushIsAnnouncedOnlyUnderItsName() {
    String firstId = pushCommit("first", "-o", "review.create");
    String secondId = pushCommit("second");
    cluster.awaitConvergence();
    String thirdId = pushCommit("third");

    for (WebhookReceiver receiver : List.of(replicaReceiver, primaryReceiver)) {
      waitUntil("the last push", () -> receiver.listPushedIds(REF).contains(thirdId));
      assertThat(receiver.listPushedIds(REF)).containsExactly(firstId, secondId, thirdId);
      assertThat(receiver.awaitDeliveries(200, 1))
          .noneMatch(delivery -> delivery.body().contains("bangalore/feature/x"));
    }
    assertThat(builds).containsOnly("bangalore " + REF, "frankfurt " + REF).hasSize(6);
  }

  @Test
  void localCiBuildsTheStoredNameDuringACutAndEverySiteTheNameAfterIt() {
    cluster.cutLinkAndAwaitDetection();
    String commitId = pushCommit("first");
    waitUntil("the build in the cut", () -> builds.contains("bangalore " + STORED_REF));

    cluster.healLink();

    waitUntil(
        "the builds of the name",
        () -> builds.containsAll(List.of("bangalore " + REF, "frankfurt " + REF)));
    waitUntil("the deletion", () -> replicaReceiver.listPushedIds(STORED_REF).size() == 2);
    assertThat(replicaReceiver.listPushedIds(STORED_REF))
        .containsExactly(commitId, ObjectId.zeroId().name());
  }

  @Test
  void fetchesOmitManyClaimsInFlightButNoBranchThatTheyNameOrThatWasAnnounced() throws IOException {
    cluster.setRoundTripTime(Duration.ofMillis(400));
    SmartHttpClient agent = cluster.replica().smartHttp(author, project);
    SmartHttpClient ci = cluster.replica().smartHttp(builder, project);
    ObjectId tip = ObjectId.fromString(git.resolveRevision("HEAD"));
    List<String> refs = new ArrayList<>();
    await("a fetch that omits a branch")
        .atMost(TestCluster.TIMEOUT)
        .until(() -> {
          for (int index = 0; index < 4; index++) {
            refs.add(REF + refs.size());
            agent
                .push(RefCommand.create(refs.getLast(), tip), new PackBuilder().build())
                .requireAcknowledged();
          }
          String ref = refs.getLast();
          String storedRef = ref.replace(REF, STORED_REF);
          Map<String, ObjectId> listing = ci.listRefs("refs/heads/");
          assertThat(agent.listRefs("refs/heads/")).containsKey(ref);
          assertThat(ci.listRefs(ref, storedRef).keySet()).containsAnyOf(ref, storedRef);
          return !listing.containsKey(ref) && !listing.containsKey(storedRef);
        });

    waitUntil(
        "all builds", () -> refs.stream().allMatch(ref -> builds.contains("bangalore " + ref)));
  }

  private String pushCommit(String content, String... options) {
    String commitId = git.commitFile("file", content, "Change");
    git.run(ObjectArrays.concat(new String[] {"push", "origin", "HEAD"}, options, String.class));
    return commitId;
  }

  private void addHook(TestSite site, WebhookReceiver receiver) {
    receiver.setListener(delivery -> {
      Matcher ref = Pattern.compile("\"ref\":\"(refs/heads/[^\"]+)\"").matcher(delivery.body());
      if (delivery.getEvent().equals("push")
          && ref.find()
          && git.listRemoteRefs(site.remoteUrl(builder, project)).containsKey(ref.group(1))) {
        builds.add(site.name() + " " + ref.group(1));
      }
    });
    site.api(author)
        .post(
            project.apiPath("/hooks"),
            Map.of("events", List.of("*"), "config", Map.of("url", receiver.getUrl())));
  }
}
