package dev.legate.testing.benchmark.workload;

import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.cluster.TestUser;
import java.net.URI;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** One repository on a server, with a URL for each node that serves it. */
public record Remote(List<URI> urls, TestUser user) {
  /** Chooses a node at random, as a load balancer does. */
  public URI chooseUrl() {
    return urls.get(ThreadLocalRandom.current().nextInt(urls.size()));
  }

  public String chooseUrlWithCredentials() {
    return chooseUrl().toString().replace("://", "://" + user.login() + ":" + user.token() + "@");
  }

  public SmartHttpClient createClient() {
    return new SmartHttpClient(chooseUrl(), user.login(), user.token());
  }
}
