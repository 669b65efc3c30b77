package dev.legate.server.search;

import com.google.common.base.CharMatcher;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.server.search.SearchQuery.Condition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.QueryBuilder;

/** The schema of the index: how reviews become documents, and search terms Lucene queries. */
final class ReviewDocuments {
  /** Raise it with any change to this class, so that nodes rebuild their index. */
  static final String SCHEMA_VERSION = "7";

  static final Analyzer ANALYZER = new TextAnalyzer();
  static final String PROJECT_ID_VALUES = "projectIdValue";
  static final String NUMBER_VALUES = "numberValue";
  static final String CREATION_TIME_VALUES = "creationTime";
  static final String UPDATE_TIME_VALUES = "updateTime";

  private static final int MAX_TEXT_LENGTH = 1 << 20;
  private static final Term PARTIAL_TEXT = new Term("partialText", "true");
  private static final Term FAILED = new Term("failed", "true");
  private static final int MAX_REVISION_COUNT = 5000;
  private static final Pattern COMMIT_PREFIX = Pattern.compile("[0-9a-f]{7,40}");

  /** The analyzer would keep "Login.java" and "max_size" whole, hiding the words in them. */
  private static final CharMatcher WORD_JOINERS = CharMatcher.anyOf("._:");

  private ReviewDocuments() {}

  /** Includes the shard, because both shards of a move index the project independently. */
  static Term createKeyTerm(int shardId, long projectId, int number) {
    return new Term("key", shardId + "/" + projectId + "/" + number);
  }

  static Term createProjectTerm(int shardId, long projectId) {
    return new Term("projectId", shardId + "/" + projectId);
  }

  static Term createShardTerm(int shardId) {
    return new Term("shardId", Integer.toString(shardId));
  }

  static Document createDocument(int shardId, ReviewView view, Review review) {
    long projectId = view.project().projectId();
    int number = review.getNumber();
    StringBuilder text =
        new StringBuilder(
            String.join(
                "\n",
                review.getTitle(),
                review.getDescription(),
                review.getSourceBranch(),
                review.getTopic()));
    Set<String> commenters = new HashSet<>();
    AtomicBoolean partial = new AtomicBoolean();
    view.scanCommentHeaders(
        number,
        header -> {
          if (!header.getDeleted()) {
            commenters.add(header.getAuthor().getLogin());
            partial.set(text.length() >= MAX_TEXT_LENGTH);
            if (!partial.get()) {
              text.append('\n').append(view.loadBody(header).getBody());
            }
          }
          return true;
        });
    text.append(TextAnalyzer.splitCamelCaseWords(text.toString()));
    String words = WORD_JOINERS.replaceFrom(SearchQuery.normalize(text.toString()), ' ');

    Document document =
        createBaseDocument(
            shardId,
            projectId,
            number,
            review.getCreated().getLogicalTime(),
            view.getActivity(number).getUpdatedAtMillis());
    if (partial.get()) {
      addTerm(document, PARTIAL_TEXT);
    }
    document.add(new TextField(SearchField.TEXT.name(), words, Field.Store.NO));
    for (SearchField field : SearchField.values()) {
      streamKeywords(field, view, review, commenters)
          .distinct()
          .forEach(value ->
              document.add(
                  new StringField(field.name(), SearchQuery.normalize(value), Field.Store.NO)));
    }
    return document;
  }

  /** Returns the document of a review whose indexing failed. Every query is undecided on it. */
  static Document createFailureMarker(int shardId, long projectId, int number) {
    Document document = createBaseDocument(shardId, projectId, number, 0, 0);
    addTerm(document, FAILED);
    return document;
  }

  /** Returns the query for all conditions but those on projects, within {@code scope}. */
  static Query createQuery(SearchQuery query, Term scope) {
    BooleanQuery.Builder all = new BooleanQuery.Builder().add(new TermQuery(scope), Occur.FILTER);
    for (Condition condition : query.conditions()) {
      if (!condition.field().namesProject()) {
        translateCondition(condition)
            .ifPresent(
                clause -> all.add(clause, condition.negated() ? Occur.MUST_NOT : Occur.FILTER));
      }
    }
    return all.add(new TermQuery(FAILED), Occur.MUST_NOT).build();
  }

  /** Returns the query for the reviews whose unindexed parts could change the result. */
  static Query createUndecidedQuery(SearchQuery query, Term scope) {
    BooleanQuery.Builder undecided =
        new BooleanQuery.Builder()
            .add(new TermQuery(scope), Occur.FILTER)
            .add(new TermQuery(FAILED), Occur.SHOULD)
            .setMinimumNumberShouldMatch(1);
    createOmittedTextQuery(query, scope).ifPresent(clause -> undecided.add(clause, Occur.SHOULD));
    return undecided.build();
  }

  private static Document createBaseDocument(
      int shardId, long projectId, int number, long creationTime, long updateTime) {
    Document document = new Document();
    addTerm(document, createKeyTerm(shardId, projectId, number));
    addTerm(document, createProjectTerm(shardId, projectId));
    addTerm(document, createShardTerm(shardId));
    document.add(new NumericDocValuesField(PROJECT_ID_VALUES, projectId));
    document.add(new NumericDocValuesField(NUMBER_VALUES, number));
    document.add(new NumericDocValuesField(CREATION_TIME_VALUES, creationTime));
    document.add(new NumericDocValuesField(UPDATE_TIME_VALUES, updateTime));
    return document;
  }

  private static void addTerm(Document document, Term term) {
    document.add(new StringField(term.field(), term.text(), Field.Store.NO));
  }

  private static Optional<Query> createOmittedTextQuery(SearchQuery query, Term scope) {
    List<Condition> others =
        query.conditions().stream()
            .filter(condition -> condition.field() != SearchField.TEXT)
            .toList();
    if (others.size() == query.conditions().size()) {
      return Optional.empty();
    }
    BooleanQuery.Builder undecided =
        new BooleanQuery.Builder()
            .add(new TermQuery(PARTIAL_TEXT), Occur.FILTER)
            .add(createQuery(new SearchQuery(others, query.order()), scope), Occur.FILTER);
    if (query.conditions().stream()
        .noneMatch(condition -> condition.negated() && condition.field() == SearchField.TEXT)) {
      undecided.add(createQuery(query, scope), Occur.MUST_NOT);
    }
    return Optional.of(undecided.build());
  }

  /** Returns empty for text without any word, such as a dash. */
  private static Optional<Query> translateCondition(Condition condition) {
    String value = condition.value();
    if (condition.field() != SearchField.TEXT) {
      return Optional.of(matchKeyword(condition.field(), value));
    }
    Query words =
        new QueryBuilder(ANALYZER)
            .createPhraseQuery(SearchField.TEXT.name(), WORD_JOINERS.replaceFrom(value, ' '));
    if (words == null) {
      return Optional.empty();
    }
    BooleanQuery.Builder any =
        new BooleanQuery.Builder()
            .add(words, Occur.SHOULD)
            .add(
                matchKeyword(SearchField.NUMBER, CharMatcher.is('#').trimLeadingFrom(value)),
                Occur.SHOULD)
            .add(matchKeyword(SearchField.CHANGE_ID, value), Occur.SHOULD);
    if (COMMIT_PREFIX.matcher(value).matches()) {
      any.add(matchKeyword(SearchField.COMMIT, value), Occur.SHOULD);
    }
    return Optional.of(any.build());
  }

  private static Query matchKeyword(SearchField field, String value) {
    Term term = new Term(field.name(), value);
    return field == SearchField.COMMIT && COMMIT_PREFIX.matcher(value).matches()
        ? new PrefixQuery(term)
        : new TermQuery(term);
  }

  private static Stream<String> streamKeywords(
      SearchField field, ReviewView view, Review review, Set<String> commenters) {
    return switch (field) {
      case STATE -> listStates(review).stream();
      case AUTHOR -> Stream.of(review.getAuthor().getLogin());
      case REVIEWER -> review.getReviewersList().stream().map(ReviewUser::getLogin);
      case REQUESTED_REVIEWER ->
          Reviews.listRequestedReviewers(review).stream().map(ReviewUser::getLogin);
      case ATTENTION ->
          view.listAttention(review.getNumber()).stream().map(entry -> entry.getUser().getLogin());
      case COMMENTER -> commenters.stream();
      case LABEL -> review.getLabelsList().stream();
      case TARGET -> Stream.of(review.getTargetBranch());
      case SOURCE -> Stream.of(review.getSourceBranch());
      case TOPIC -> Stream.of(review.getTopic());
      case NUMBER -> Stream.of(Integer.toString(review.getNumber()));
      case CHANGE_ID -> Stream.of(review.getChangeId());
      case COMMIT ->
          Stream.concat(
              Stream.of(review.getMergeCommitId()),
              view.listLatestRevisions(review.getNumber(), MAX_REVISION_COUNT).stream()
                  .map(Revision::getHeadId));
      case TEXT, PROJECT, PROJECT_OWNER -> Stream.empty();
    };
  }

  private static List<String> listStates(Review review) {
    List<String> states = new ArrayList<>(List.of("pr"));
    states.add(Reviews.isOpen(review) ? "open" : "closed");
    states.add(review.getState() == Review.State.MERGED ? "merged" : "unmerged");
    if (review.getDraft()) {
      states.add("draft");
    }
    return states;
  }
}
