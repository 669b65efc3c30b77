package dev.legate.core.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.Account;
import dev.legate.core.ref.RefNames;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortableScopesTest {
  @ParameterizedTest
  @CsvSource({"PAY-1-x, PAY-*", "ar/x, ar", "asha_fix, asha_*", "fix-1,", "feature/x,", "asha,"})
  void recognizesTicketKeysAndNames(String branch, @Nullable String expectedScope) {
    Account creator = Account.newBuilder().setLogin("arao").setDisplayName("Asha Rao").build();

    assertThat(
            PortableScopes.findScope("refs/heads/" + branch, creator).map(RefNames::shortenBranch))
        .isEqualTo(Optional.ofNullable(expectedScope));
  }
}
