package dev.legate.cli.local.network;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/** One direction of the traffic between two sites, or between two nodes. */
public record Route(String source, String destination) {
  /**
   * Returns both directions between every name in {@code first} and every name in {@code second}.
   */
  public static Set<Route> between(Collection<String> first, Collection<String> second) {
    Set<Route> routes = new HashSet<>();
    for (String source : first) {
      for (String destination : second) {
        if (!source.equals(destination)) {
          routes.add(new Route(source, destination));
          routes.add(new Route(source, destination).reverse());
        }
      }
    }
    return routes;
  }

  public Route reverse() {
    return new Route(/* source= */ destination, /* destination= */ source);
  }
}
