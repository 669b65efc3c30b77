package dev.legate.testing.overload;

import static dev.legate.testing.overload.LoadClient.runConcurrently;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import dev.legate.cli.client.RestException;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.Route;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestUser;
import dev.legate.testing.overload.LoadClient.Reply;
import dev.legate.testing.overload.RouteCases.Call;
import dev.legate.testing.overload.RouteCases.Case;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Sends each route's cases from many clients at once, and collects what is wrong. */
final class RouteLoad {
  private final TestCluster cluster;
  private final Map<String, Supplier<List<String>>> variables;
  private final RouteCases cases;
  private final Map<String, RouteVariables.Resource> resources;
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();

  RouteLoad(TestCluster cluster, Map<String, Supplier<List<String>>> variables) throws IOException {
    this.cluster = cluster;
    this.variables = variables;
    cases = new RouteCases();
    resources = RouteCases.readYaml("route-resources.yaml", new TypeReference<>() {});
  }

  /** The {@code readers} load different routes at the same time. Returns the failures. */
  List<String> loadRoutes(List<Route> routes, List<TestUser> readers, TestUser writer) {
    Queue<TestUser> idleReaders = new ConcurrentLinkedQueue<>(readers);
    Queue<Route> reads =
        new ConcurrentLinkedQueue<>(routes.stream().filter(route -> getOrder(route) == 0).toList());
    Queue<Route> refusedReads = new ConcurrentLinkedQueue<>();
    runConcurrently(
        readers.size(),
        () -> {
          TestUser reader = idleReaders.remove();
          Stream.generate(reads::poll)
              .takeWhile(Objects::nonNull)
              .filter(route ->
                  !hasExpectedReply(route, sendCases(route, reader, /* concurrently= */ true)))
              .forEach(refusedReads::add);
          return reader;
        });
    refusedReads.forEach(route -> checkWithoutLoad(route, writer));
    routes.stream()
        .filter(route -> getOrder(route) > 0)
        .sorted(Comparator.comparingInt(this::getOrder))
        .filter(
            route -> !hasExpectedReply(route, sendCases(route, writer, /* concurrently= */ true)))
        .forEachOrdered(route -> checkWithoutLoad(route, writer));
    return List.copyOf(failures);
  }

  /** Concurrent requests can all lack memory, which does not show that the case is valid. */
  private void checkWithoutLoad(Route route, TestUser user) {
    Deadline deadline = Deadline.after(TestCluster.TIMEOUT);
    List<Reply> replies;
    do {
      replies = sendCases(route, user, /* concurrently= */ false);
      if (hasExpectedReply(route, replies)) {
        return;
      }
    } while (replies.stream().anyMatch(Reply::isTransientFailure) && !deadline.isExpired());
    failures.add(
        "%s has no case that succeeds: %s"
            .formatted(RouteCases.describeRoute(route), replies.reversed().stream().findFirst()));
  }

  private List<Reply> sendCases(Route route, TestUser user, boolean concurrently) {
    TestUser caller =
        cases
                .findValue(route, Case::administrator)
                .orElse(route.rule().equals(AccessRule.SITE_ADMIN))
            ? cluster.admin()
            : user;
    List<Reply> replies = new ArrayList<>();
    for (String site : cases.findValue(route, Case::sites).orElseThrow()) {
      TestNode node = cluster.site(site).node(0);
      try (var client = new LoadClient(node, caller)) {
        for (Call call :
            cases.listCalls(
                route,
                new RouteVariables(
                    variables, resources, node.api(caller), node.api(cluster.admin())))) {
          replies.addAll(client.sendCall(call, concurrently));
          assertThat(cluster.nodes())
              .as("running nodes after %s", call)
              .allMatch(member -> cluster.process(member).isRunning());
        }
      } catch (RestException e) {
        replies.add(new Reply(e.status(), "A resource was not created: " + e.getMessage()));
      }
    }
    replies.stream()
        .filter(reply -> reply.status() == 500)
        .findFirst()
        .ifPresent(reply -> failures.add(RouteCases.describeRoute(route) + ": " + reply));
    return replies;
  }

  private boolean hasExpectedReply(Route route, List<Reply> replies) {
    return cases
        .findValue(route, Case::refusal)
        .map(refusal -> replies.stream().anyMatch(reply -> reply.prefix().contains(refusal)))
        .orElseGet(() -> replies.stream().anyMatch(reply -> reply.status() < 400));
  }

  private int getOrder(Route route) {
    return cases.findValue(route, Case::order).orElseThrow();
  }
}
