package dev.legate.testing.benchmark.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Generates text that deflates and deltifies about as well as source code. */
final class SourceText {
  private static final List<String> WORDS =
      Splitter.on(' ')
          .splitToList(
              "account amount batch buffer cache client config context count currency customer entry event index"
                  + " invoice item key ledger limit message name offset order payment price query record request"
                  + " result session state status token total user value");
  private static final List<String> TEMPLATES =
      List.of(
          "    final var #_# = #.get_#(#, #);",
          "    if (#.# != null && # > #_#) {",
          "      return #.with_#(#);",
          "    }",
          "    // Updates the # of each # before the # expires.",
          "  public void set_#_#(long #, String #) {",
          "");

  private SourceText() {}

  /**
   * Returns the file {@code fileSeed}, 2 KB on average, with a few lines set by {@code editSeed}.
   */
  static byte[] generate(long fileSeed, long editSeed) {
    RandomGenerator file = new SplittableRandom(fileSeed);
    RandomGenerator edits = new SplittableRandom(editSeed);
    StringBuilder text = new StringBuilder("// Revision ").append(editSeed).append('\n');
    int lineCount = (int) Math.exp(file.nextGaussian(3.8, 0.7));
    for (int i = 0; i < lineCount; i++) {
      appendLine(text, file);
      if (edits.nextInt(20) == 0) {
        appendLine(text, edits);
      }
    }
    return text.toString().getBytes(UTF_8);
  }

  private static void appendLine(StringBuilder text, RandomGenerator random) {
    String template = TEMPLATES.get(random.nextInt(TEMPLATES.size()));
    for (int i = 0; i < template.length(); i++) {
      if (template.charAt(i) == '#') {
        text.append(WORDS.get(random.nextInt(WORDS.size())));
      } else {
        text.append(template.charAt(i));
      }
    }
    text.append('\n');
  }
}
