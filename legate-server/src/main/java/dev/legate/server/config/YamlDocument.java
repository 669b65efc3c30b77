package dev.legate.server.config;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The only document of a YAML file, with each scalar as the text that was typed. Jackson's own tree
 * reads {@code 010} as 8, {@code 1.10} as 1.1 and the alias {@code *a} as "a".
 */
final class YamlDocument {
  private static final YAMLFactory YAML =
      new YAMLFactory().rebuild().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private final Path file;
  private final Map<String, Integer> linesByKey = new HashMap<>();
  private JsonNode root = MissingNode.getInstance();

  private YamlDocument(Path file) {
    this.file = file;
  }

  static YamlDocument read(Path file) throws ConfigException {
    YamlDocument document = new YamlDocument(file);
    try (YAMLParser parser = YAML.createParser(Files.readString(file))) {
      document.readRoot(parser);
      return document;
    } catch (ConfigException e) {
      throw e;
    } catch (JsonProcessingException e) {
      String line =
          e.getLocation() == null ? "" : "line %d: ".formatted(e.getLocation().getLineNr());
      throw new ConfigException(file, line + "invalid YAML: " + e.getOriginalMessage(), e);
    } catch (NoSuchFileException e) {
      throw new ConfigException(file, "the file does not exist", e);
    } catch (IOException e) {
      throw new ConfigException(file, "cannot read the file as UTF-8: " + e, e);
    }
  }

  static String joinKeys(String parentKey, String name) {
    return parentKey.isEmpty() ? name : parentKey + "." + name;
  }

  JsonNode getRoot() {
    return root;
  }

  /** Names {@code key}, and its line if the file has it. */
  ConfigException createError(String key, String problem) {
    return new ConfigException(
        file,
        (linesByKey.containsKey(key) ? "line %d: ".formatted(linesByKey.get(key)) : "")
            + (key.isEmpty() ? "" : key + ": ")
            + problem);
  }

  private void readRoot(YAMLParser parser) throws IOException {
    if (parser.nextToken() != null) {
      root = readValue(parser, "");
    }
    // A separator at the end starts an empty document.
    while (parser.nextToken() != null) {
      if (!parser.getText().isEmpty()) {
        throw new ConfigException(
            file,
            "line %d: a second YAML document starts; remove the separator --- before it"
                .formatted(getLine(parser)));
      }
    }
  }

  private JsonNode readValue(YAMLParser parser, String key) throws IOException {
    if (parser.isCurrentAlias()) {
      throw createError(key, "the alias *%s is not supported".formatted(parser.getText()));
    }
    if (parser.isExpectedStartObjectToken()) {
      ObjectNode object = JsonNodeFactory.instance.objectNode();
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        String name = parser.currentName();
        linesByKey.put(joinKeys(key, name), getLine(parser));
        parser.nextToken();
        object.set(name, readValue(parser, joinKeys(key, name)));
      }
      return object;
    }
    if (parser.isExpectedStartArrayToken()) {
      ArrayNode array = JsonNodeFactory.instance.arrayNode();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        String elementKey = key + "[" + array.size() + "]";
        linesByKey.put(elementKey, getLine(parser));
        array.add(readValue(parser, elementKey));
      }
      return array;
    }
    return parser.hasToken(JsonToken.VALUE_NULL)
        ? NullNode.getInstance()
        : TextNode.valueOf(parser.getText());
  }

  private static int getLine(YAMLParser parser) {
    return parser.currentTokenLocation().getLineNr();
  }
}
