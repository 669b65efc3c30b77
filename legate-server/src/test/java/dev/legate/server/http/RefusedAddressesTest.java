package dev.legate.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RefusedAddressesTest {
  @Test
  void containsAnAddressOnlyWhileMostOfItsUsersWereRefused() {
    RefusedAddresses addresses = new RefusedAddresses();
    addresses.recordUser("runner", "ci", /* isRefused= */ true);
    addresses.recordUser("runner", "ci", /* isRefused= */ false);
    addresses.recordUser("office", "ci", /* isRefused= */ true);
    addresses.recordUser("office", "asha", /* isRefused= */ false);

    assertThat(addresses.contains("runner")).isTrue();
    assertThat(addresses.contains("office")).isFalse();
    assertThat(addresses.contains("home")).isFalse();
  }
}
