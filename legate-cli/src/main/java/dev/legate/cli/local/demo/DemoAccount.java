package dev.legate.cli.local.demo;

import dev.legate.cli.client.RestClient;
import java.net.URI;

/** A sample user's credentials and nearest site. */
record DemoAccount(DemoData.User user, URI siteUrl, String token) {
  RestClient api() {
    return new RestClient(siteUrl, token);
  }
}
