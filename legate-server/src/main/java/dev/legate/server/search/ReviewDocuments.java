package dev.legate.server.search;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.server.search.SearchQuery.Condition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.document.SortedDocValuesField;
import org.apache.lucene.document.StringField;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.QueryBuilder;
import org.jspecify.annotations.Nullable;

/** The schema of the index: how reviews become documents, and search terms Lucene queries. */
final class ReviewDocuments {
  /** Raise it with any change to this class, so that nodes rebuild their index. */
  static final String SCHEMA_VERSION = "8";

  static final Analyzer ANALYZER = new TextAnalyzer();
  static final String PROJECT_ID_VALUES = "projectIdValue";
  static final String NUMBER_VALUES = "numberValue";
  static final String CREATION_TIME_VALUES = "creationTime";
  static final String UPDATE_TIME_VALUES = "updateTime";

  private static final int MAX_TEXT_LENGTH = 1 << 20;
  private static final String KEY = "key";
  private static final String COMMENT_KEY = "commentKey";
  private static final String COMMENT_TEXT = "commentText";
  private static final String REVIEW_KEY = "reviewKey";
  private static final Term COMMENT = new Term("comment", "true");
  private static final Term FAILED = new Term("failed", "true");
  private static final int MAX_REVISION_COUNT = 5000;
  private static final Pattern COMMIT_PREFIX = Pattern.compile("[0-9a-f]{7,40}");

  /** The analyzer would keep "Login.java" and "max_size" whole, hiding the words in them. */
  private static final CharMatcher WORD_JOINERS = CharMatcher.anyOf("._:");

  /**
   * {@code overflowHeaders} are the comments beyond {@code MAX_TEXT_LENGTH}. Each gets a document
   * of its own, which bounds the memory of indexing.
   */
  record ReviewDocument(Document document, List<Comment> overflowHeaders) {}

  private ReviewDocuments() {}

  /** Includes the shard, because both shards of a move index the project independently. */
  static Term createKeyTerm(int shardId, long projectId, int number) {
    return new Term(KEY, shardId + "/" + projectId + "/" + number);
  }

  static Term createProjectTerm(int shardId, long projectId) {
    return new Term("projectId", shardId + "/" + projectId);
  }

  static Term createShardTerm(int shardId) {
    return new Term("shardId", Integer.toString(shardId));
  }

  static ReviewDocument createDocument(int shardId, ReviewView view, Review review) {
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
    List<Comment> overflowHeaders = new ArrayList<>();
    view.scanCommentHeaders(
        number,
        header -> {
          if (!header.getDeleted()) {
            commenters.add(header.getAuthor().getLogin());
            if (text.length() < MAX_TEXT_LENGTH) {
              text.append('\n').append(view.loadBody(header).getBody());
            } else {
              overflowHeaders.add(header);
            }
          }
          return true;
        });

    Document document =
        createBaseDocument(
            shardId,
            projectId,
            number,
            review.getCreated().getLogicalTime(),
            view.getActivity(number).getUpdatedAtMillis());
    document.add(createTextField(SearchField.TEXT.name(), text.toString()));
    for (SearchField field : SearchField.values()) {
      streamKeywords(field, view, review, commenters)
          .distinct()
          .forEach(value ->
              document.add(
                  new StringField(field.name(), SearchQuery.normalize(value), Field.Store.NO)));
    }
    return new ReviewDocument(document, overflowHeaders);
  }

  /** Matches the documents of a review's comments. */
  static Term createCommentsTerm(Term reviewKey) {
    return new Term(REVIEW_KEY, reviewKey.bytes());
  }

  /** Identifies one version of a comment, so that an unchanged one is not indexed again. */
  static Term createCommentKeyTerm(Term reviewKey, Comment header) {
    return new Term(
        COMMENT_KEY, reviewKey.text() + "/" + Hashing.sha256().hashBytes(header.toByteArray()));
  }

  static Document createCommentDocument(int shardId, ReviewView view, Comment header) {
    long projectId = view.project().projectId();
    Term reviewKey = createKeyTerm(shardId, projectId, header.getReviewNumber());
    Term commentKey = createCommentKeyTerm(reviewKey, header);
    Document document = createScopedDocument(shardId, projectId);
    addTerm(document, COMMENT);
    addTerm(document, commentKey);
    addTerm(document, createCommentsTerm(reviewKey));
    document.add(new SortedDocValuesField(REVIEW_KEY, reviewKey.bytes()));
    document.add(new SortedDocValuesField(COMMENT_KEY, commentKey.bytes()));
    document.add(createTextField(COMMENT_TEXT, view.loadBody(header).getBody()));
    return document;
  }

  /** Returns the keys of the documents of a review's comments. */
  static Set<Term> listCommentKeys(Term reviewKey, IndexSearcher searcher) throws IOException {
    return ValueCollector.collectValues(
            searcher, new TermQuery(createCommentsTerm(reviewKey)), COMMENT_KEY)
        .stream()
        .map(value -> new Term(COMMENT_KEY, value))
        .collect(Collectors.toSet());
  }

  /** Returns the document of a review whose indexing failed. Every query is undecided on it. */
  static Document createFailureMarker(int shardId, long projectId, int number) {
    Document document = createBaseDocument(shardId, projectId, number, 0, 0);
    addTerm(document, FAILED);
    return document;
  }

  /** Returns the query for all conditions but those on projects, within {@code scope}. */
  static Query createQuery(SearchQuery query, Term scope, IndexSearcher searcher)
      throws IOException {
    BooleanQuery.Builder all = new BooleanQuery.Builder().add(new TermQuery(scope), Occur.FILTER);
    for (Condition condition : query.conditions()) {
      if (!condition.field().namesProject()) {
        translateCondition(condition, scope, searcher)
            .ifPresent(
                clause -> all.add(clause, condition.negated() ? Occur.MUST_NOT : Occur.FILTER));
      }
    }
    return all.add(new TermQuery(FAILED), Occur.MUST_NOT)
        .add(new TermQuery(COMMENT), Occur.MUST_NOT)
        .build();
  }

  /** Returns the query for the reviews whose indexing failed. */
  static Query createUndecidedQuery(Term scope) {
    return restrictToScope(new TermQuery(FAILED), scope);
  }

  private static Query restrictToScope(Query query, Term scope) {
    return new BooleanQuery.Builder()
        .add(new TermQuery(scope), Occur.FILTER)
        .add(query, Occur.FILTER)
        .build();
  }

  private static Document createScopedDocument(int shardId, long projectId) {
    Document document = new Document();
    addTerm(document, createProjectTerm(shardId, projectId));
    addTerm(document, createShardTerm(shardId));
    return document;
  }

  private static Document createBaseDocument(
      int shardId, long projectId, int number, long creationTime, long updateTime) {
    Document document = createScopedDocument(shardId, projectId);
    addTerm(document, createKeyTerm(shardId, projectId, number));
    document.add(new NumericDocValuesField(PROJECT_ID_VALUES, projectId));
    document.add(new NumericDocValuesField(NUMBER_VALUES, number));
    document.add(new NumericDocValuesField(CREATION_TIME_VALUES, creationTime));
    document.add(new NumericDocValuesField(UPDATE_TIME_VALUES, updateTime));
    return document;
  }

  private static TextField createTextField(String name, String text) {
    String words = SearchQuery.normalize(text + TextAnalyzer.splitCamelCaseWords(text));
    return new TextField(name, WORD_JOINERS.replaceFrom(words, ' '), Field.Store.NO);
  }

  private static void addTerm(Document document, Term term) {
    document.add(new StringField(term.field(), term.text(), Field.Store.NO));
  }

  /** Returns empty for text without any word, such as a dash. */
  private static Optional<Query> translateCondition(
      Condition condition, Term scope, IndexSearcher searcher) throws IOException {
    String value = condition.value();
    if (condition.field() != SearchField.TEXT) {
      BooleanQuery.Builder keywords =
          new BooleanQuery.Builder().add(matchKeyword(condition.field(), value), Occur.SHOULD);
      condition
          .synonyms()
          .forEach(synonym -> keywords.add(matchKeyword(condition.field(), synonym), Occur.SHOULD));
      return Optional.of(keywords.build());
    }
    Query words = matchPhrase(SearchField.TEXT.name(), value);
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
    Query commentWords = requireNonNull(matchPhrase(COMMENT_TEXT, value));
    Set<BytesRef> keys =
        ValueCollector.collectValues(searcher, restrictToScope(commentWords, scope), REVIEW_KEY);
    return Optional.of(any.add(new TermInSetQuery(KEY, keys), Occur.SHOULD).build());
  }

  private static @Nullable Query matchPhrase(String field, String phrase) {
    return new QueryBuilder(ANALYZER)
        .createPhraseQuery(field, WORD_JOINERS.replaceFrom(phrase, ' '));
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
