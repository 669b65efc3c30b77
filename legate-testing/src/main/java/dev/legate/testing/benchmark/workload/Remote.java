package dev.legate.testing.benchmark.workload;

import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.cluster.Endpoint;
import dev.legate.testing.cluster.TestUser;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** One repository on a server, with a URL for each node that serves it. */
public record Remote(List<URI> urls, TestUser user) {
  /** Each has one selector thread, which would otherwise limit the request rate. */
  private static final List<HttpClient> HTTP_CLIENTS =
      Stream.generate(SmartHttpClient::createHttpClient).limit(4).toList();

  /** Chooses a node at random, as a load balancer does. */
  public URI chooseUrl() {
    return urls.get(ThreadLocalRandom.current().nextInt(urls.size()));
  }

  public String chooseUrlWithCredentials() {
    return chooseUrl().toString().replace("://", "://" + user.login() + ":" + user.token() + "@");
  }

  /** Returns the same repository at {@code endpoint}. */
  public Remote moveTo(Endpoint endpoint) {
    return new Remote(List.of(endpoint.url().resolve(chooseUrl().getPath())), user);
  }

  public SmartHttpClient createClient() {
    return new SmartHttpClient(chooseUrl(), user.login(), user.token())
        .withHttpClient(HTTP_CLIENTS.get(ThreadLocalRandom.current().nextInt(HTTP_CLIENTS.size())));
  }
}
