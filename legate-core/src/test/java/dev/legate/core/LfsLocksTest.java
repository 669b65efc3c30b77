package dev.legate.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Refusal.Code;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LfsLocksTest {
  private static final Actor ASHA = Actor.newBuilder().setUserId(2).setLogin("asha").build();
  private static final Actor BEN = Actor.newBuilder().setUserId(3).setLogin("ben").build();

  private final TestSite frankfurt = new TestSite("frankfurt");
  private final TestSite bangalore = new TestSite("bangalore");

  @BeforeEach
  void createProject() {
    TestSite.createProject(frankfurt, bangalore);
  }

  @ParameterizedTest
  @ValueSource(strings = {"art/caf\u00e9.psd", "Art\\Caf\u00e9.psd", "ART/CAFE\u0301.PSD"})
  void lockExcludesOtherSpellingsUntilItsRelease(String spelling) {
    long id = frankfurt.accept(buildLock(ASHA, "Art/Caf\u00e9.psd")).getLfsLock().getId();

    assertThat(frankfurt.expectRefusal(buildLock(BEN, spelling), Code.ALREADY_EXISTS).getMessage())
        .isEqualTo("Art/Caf\u00e9.psd is locked by asha");

    frankfurt.accept(Command.newBuilder().setActor(ASHA).setReleaseLfsLockId(id));
    assertThat(frankfurt.accept(buildLock(BEN, spelling)).getLfsLock().getPath())
        .isEqualTo(spelling);
  }

  @Test
  void oneUserLocksTwoFilesThatDifferInLetterCase() {
    long id = frankfurt.accept(buildLock(ASHA, "logo.psd")).getLfsLock().getId();
    frankfurt.accept(buildLock(ASHA, "Logo.psd"));
    frankfurt.accept(Command.newBuilder().setActor(ASHA).setReleaseLfsLockId(id));

    frankfurt.expectRefusal(buildLock(BEN, "logo.psd"), Code.ALREADY_EXISTS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"art/a.psd", "Art\\a.psd"})
  void otherSpellingDoesNotEvadeTheLeaseOfADirectory(String spelling) {
    frankfurt.grant("lfs/locks/Art", bangalore);
    frankfurt.deliverTo(bangalore);
    bangalore.accept(buildLock(ASHA, "Art/a.psd"));

    assertThat(frankfurt.expectRefusal(buildLock(BEN, spelling), Code.CONFLICT).getMessage())
        .contains("lfs/locks/Art", "bangalore");
    frankfurt.accept(buildLock(BEN, "artwork/a.psd"));
  }

  private static Command.Builder buildLock(Actor actor, String path) {
    return Command.newBuilder().setActor(actor).setLockLfsPath(path);
  }
}
