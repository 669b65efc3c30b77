package dev.legate.testing.federation;

import static org.awaitility.Awaitility.await;

import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestException;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.Endpoint;
import dev.legate.testing.cluster.TestUser;
import java.util.concurrent.Callable;
import org.awaitility.core.ThrowingRunnable;

/** Waits that the federation tests share. */
public final class Conditions {
  static final String STATUS_PATH = "/api/legate/v1/status";

  private Conditions() {}

  public static void waitUntil(String description, Callable<Boolean> condition) {
    await(description)
        .atMost(ClusterClient.TIMEOUT)
        .ignoreExceptionsInstanceOf(CommandException.class)
        .until(condition);
  }

  public static void waitUntilAsserted(ThrowingRunnable assertion) {
    await()
        .atMost(ClusterClient.TIMEOUT)
        .ignoreException(RestException.class)
        .untilAsserted(assertion);
  }

  static String readState(Endpoint endpoint, TestUser user) {
    return endpoint.api(user).get(STATUS_PATH).path("state").asText();
  }
}
