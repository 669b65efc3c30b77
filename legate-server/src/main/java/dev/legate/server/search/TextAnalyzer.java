package dev.legate.server.search;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.en.KStemFilter;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.standard.StandardTokenizer;

/** Reduces words to their English stems, without accents. */
final class TextAnalyzer extends Analyzer {
  private static final Splitter WORD_SPLITTER =
      Splitter.on(CharMatcher.forPredicate(Character::isLetter).negate());
  private static final Pattern CASE_BOUNDARY =
      Pattern.compile("(?<=\\p{Ll})(?=\\p{Lu})|(?<=\\p{Lu})(?=\\p{Lu}\\p{Ll})");

  /** Returns the parts of the camel-case words in {@code text}, separated by spaces. */
  static String splitCamelCaseWords(String text) {
    StringBuilder parts = new StringBuilder();
    for (String word : WORD_SPLITTER.split(text)) {
      Matcher boundary = CASE_BOUNDARY.matcher(word);
      if (boundary.find()) {
        parts.append(' ').append(boundary.replaceAll(" "));
      }
    }
    return parts.toString();
  }

  @Override
  protected TokenStreamComponents createComponents(String fieldName) {
    StandardTokenizer tokenizer = new StandardTokenizer();
    return new TokenStreamComponents(
        tokenizer, new KStemFilter(new LowerCaseFilter(new ASCIIFoldingFilter(tokenizer))));
  }
}
