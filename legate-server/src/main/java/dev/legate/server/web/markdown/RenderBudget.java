package dev.legate.server.web.markdown;

import com.google.common.base.CharMatcher;
import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.Set;
import org.commonmark.parser.Parser;
import org.commonmark.parser.beta.InlineContentParser;
import org.commonmark.parser.beta.InlineContentParserFactory;
import org.commonmark.parser.beta.LinkResult;
import org.commonmark.parser.beta.ParsedInline;
import org.commonmark.parser.block.BlockStart;

/**
 * The elements, characters and time that one document may use. The parser has no such limits, so
 * the budget joins it as an extension that is offered each element and declines it.
 */
final class RenderBudget implements Parser.ParserExtension, InlineContentParserFactory {
  /** Blocks, table cells, lines, links and markup characters, which the parser keeps in memory. */
  private static final int MAX_ELEMENT_COUNT = 200_000;

  private static final int MIN_CHARACTER_COUNT = 4096;
  private static final int MAX_CHARACTER_COUNT = 4 << 20;
  private static final int MAX_EXPANSION_FACTOR = 16;

  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private final Duration timeout;
  private long remainingCharacterCount;
  private int elementCount;

  /** Ends the rendering of a document. */
  static final class ExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  RenderBudget(long inputLength, Duration timeout) {
    this.timeout = timeout;
    this.remainingCharacterCount =
        Math.min(MAX_CHARACTER_COUNT, MIN_CHARACTER_COUNT + inputLength * MAX_EXPANSION_FACTOR);
  }

  /** Accounts for text that is about to be built. */
  void chargeCharacters(int count) {
    remainingCharacterCount -= count;
    checkLimits();
  }

  /** Accounts for the characters that become elements without being offered to extensions. */
  void chargeSource(String source) {
    elementCount += CharMatcher.anyOf("[]!\r\n").countIn(source);
    checkLimits();
  }

  @Override
  public void extend(Parser.Builder parser) {
    parser
        .customInlineContentParserFactory(this)
        .customBlockParserFactory((_, _) -> chargeElement(BlockStart.none()))
        .linkProcessor((_, _, _) -> chargeElement(LinkResult.none()));
  }

  @Override
  public Set<Character> getTriggerCharacters() {
    return Set.of('*', '_', '~', '`', '<', '&', '\\');
  }

  /** The parser calls this for each paragraph, heading and table cell. */
  @Override
  public InlineContentParser create() {
    return chargeElement(_ -> chargeElement(ParsedInline.none()));
  }

  private <T> T chargeElement(T result) {
    elementCount++;
    checkLimits();
    return result;
  }

  private void checkLimits() {
    if (remainingCharacterCount < 0
        || elementCount > MAX_ELEMENT_COUNT
        || stopwatch.elapsed().compareTo(timeout) >= 0) {
      throw new ExceededException();
    }
  }
}
