package dev.legate.server.review;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.proto.ReviewUpload;
import dev.legate.core.proto.ReviewUser;
import dev.legate.server.Fuzzer;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UploadOptionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"review.", "merge_request.", "mr."})
  void acceptsEachPrefix(String prefix) {
    ReviewUpload upload =
        parseOptions(
            prefix + "create",
            prefix + "target=refs/heads/next",
            prefix + "description=a\\nb",
            prefix + "draft",
            "ci.skip");

    assertThat(upload.getCreate()).isTrue();
    assertThat(upload.getEdit())
        .isEqualTo(
            ReviewEdit.newBuilder()
                .setTargetBranch("next")
                .setDescription("a\nb")
                .setDraft(true)
                .build());
  }

  @Test
  void parsesFuzzedOptions() throws Exception {
    new Fuzzer("topic=a,wip,r=asha,target=refs/heads/b,squash=true,description=c")
        .allowRefusal(RefusedException.class)
        .fuzzText(
            input -> new UploadOptions(_ -> ReviewUser.getDefaultInstance()).parseRefSuffix(input));
  }

  @Test
  void readsTheSuffixThatGitReviewSends() {
    UploadOptions options = createOptions();
    options.parseRefSuffix(
        "topic=fix/login,r=asha,r=ben@example.com,ready,remove-private,notify=NONE");

    ReviewEdit edit = options.toUpload().getEdit();
    assertThat(edit.getTopic()).isEqualTo("fix/login");
    assertThat(edit.getAddedReviewersList())
        .extracting(ReviewUser::getLogin)
        .containsExactly("asha", "ben@example.com");
    assertThat(edit.hasDraft() && !edit.getDraft()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "review.craete, craete",
    "review.title, needs a value",
    "review.draft=maybe, true or false"
  })
  void refusesMistakes(String option, String expectedMessage) {
    assertThatThrownBy(() -> parseOptions(option))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void neverPublishesAChangeThatWasMeantToBePrivate() {
    assertThatThrownBy(() -> createOptions().parsePushOptions(List.of("private"), false))
        .hasMessageContaining("private");
  }

  @Property
  void valueIsNeverInterpreted(@ForAll String text) {
    assertThat(parseOptions("review.title=x" + text).getEdit())
        .isEqualTo(ReviewEdit.newBuilder().setTitle("x" + text).build());
  }

  @Property
  void branchPushIgnoresOptionsOfOtherSystems(@ForAll String option) {
    assertThat(parseOptions("ci." + option)).isEqualTo(ReviewUpload.getDefaultInstance());
  }

  private static ReviewUpload parseOptions(String... values) {
    UploadOptions options = createOptions();
    options.parsePushOptions(List.of(values), true);
    return options.toUpload().build();
  }

  private static UploadOptions createOptions() {
    return new UploadOptions(login -> ReviewUser.newBuilder().setLogin(login).build());
  }
}
