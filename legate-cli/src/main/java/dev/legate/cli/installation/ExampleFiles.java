package dev.legate.cli.installation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.legate.cli.installation.Installation.Site;
import java.io.IOException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Adapts the release's example files, which describe three nodes in Frankfurt, to any site. */
final class ExampleFiles {
  /** A line that names a node of the example, with the lines that are indented below it. */
  private static final Pattern NODE_BLOCK =
      Pattern.compile("(?m)^( *+)\\S.*\\bfrankfurt-(?<number>\\d).*\\n(?:\\1 .*\\n)*");

  private static final Pattern EXAMPLE_VALUE =
      Pattern.compile("frankfurt-1|frankfurt|fra1\\.example\\.com|127\\.0\\.2\\.1");

  private ExampleFiles() {}

  static String readExample(String fileName) throws IOException {
    return Resources.toString(Resources.getResource("examples/" + fileName), UTF_8);
  }

  /** Repeats the blocks of the example's first node for each node of {@code site}. */
  static String adaptExample(String fileName, Site site) throws IOException {
    return NODE_BLOCK
        .matcher(readExample(fileName))
        .replaceAll(block ->
            block.group("number").equals("1")
                ? Matcher.quoteReplacement(repeatBlock(block.group(), site))
                : "");
  }

  private static String repeatBlock(String block, Site site) {
    StringBuilder blocks = new StringBuilder();
    int number = 0;
    for (Map.Entry<String, String> node : site.nodes().entrySet()) {
      String relayAddress = "127.0.2." + ++number;
      blocks.append(
          EXAMPLE_VALUE
              .matcher(block)
              .replaceAll(value ->
                  switch (value.group()) {
                    case "frankfurt-1" -> node.getKey();
                    case "frankfurt" -> site.name();
                    case "fra1.example.com" -> node.getValue();
                    default -> relayAddress;
                  }));
    }
    return blocks.toString();
  }
}
