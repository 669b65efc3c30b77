package dev.legate.server.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Project;
import dev.legate.server.Fuzzer;
import dev.legate.server.search.SearchQuery.Condition;
import java.io.IOException;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.apache.lucene.index.MultiReader;
import org.apache.lucene.search.IndexSearcher;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SearchQueryTest {
  @Test
  void parsesFuzzedQueries() throws Exception {
    new Fuzzer("is:open author:@me -label:\"on hold\" project:a/b sort:created-asc login")
        .allowRefusal(RefusedException.class)
        .fuzzText(input -> SearchQuery.parse(input, "asha"));
  }

  @Test
  void parsesQualifiersQuotesAndNegation() {
    SearchQuery query =
        SearchQuery.parse(
            "IS:Open author:@me  -label:\"On hold\" \"a b\" fix: http://x sort:created-asc",
            "Asha");

    assertThat(query.order()).isEqualTo(SearchQuery.Order.CREATED_ASC);
    assertThat(query.conditions())
        .containsExactly(
            new Condition(SearchField.STATE, "open", false),
            new Condition(SearchField.AUTHOR, "asha", false),
            new Condition(SearchField.LABEL, "on hold", true),
            new Condition(SearchField.TEXT, "a b", false),
            new Condition(SearchField.TEXT, "fix:", false),
            new Condition(SearchField.TEXT, "http://x", false));
  }

  @ParameterizedTest
  @CsvSource({
    "project:acme/API, true",
    "project:api, true",
    "repo:x/y repo:acme/api, true",
    "project:web, false",
    "org:acme -project:api, false"
  })
  void matchesProjectsByName(String text, boolean expectedMatch) {
    Project project = Project.newBuilder().setOwnerLogin("Acme").setName("api").build();

    assertThat(SearchQuery.parse(text, "asha").matchesProject(project)).isEqualTo(expectedMatch);
  }

  @ParameterizedTest
  @ValueSource(strings = {"is:opne", "sort:size", "label:a,b"})
  void namesAnUnknownValue(String text) {
    assertThatThrownBy(() -> SearchQuery.parse(text, "asha"))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(text);
  }

  @Property
  void noTextEscapesItsScope(@ForAll("provideQueries") String text) throws IOException {
    assertThat(
            ReviewDocuments.createQuery(
                    SearchQuery.parse(text, "asha"),
                    ReviewDocuments.createProjectTerm(1, 7),
                    new IndexSearcher(new MultiReader()))
                .toString())
        .startsWith("#projectId:1/7");
  }

  @Provide
  Arbitrary<String> provideQueries() {
    return Arbitraries.of(
            "label:", "commit:", "\"", "-", " ", ":", "*", "\\", "(", "OR", "a", "登录", "\0")
        .list()
        .ofMaxSize(30)
        .map(parts -> String.join("", parts));
  }
}
