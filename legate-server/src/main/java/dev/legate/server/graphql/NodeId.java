package dev.legate.server.graphql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.BaseEncoding;
import com.google.common.primitives.Longs;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.HttpError;
import java.util.List;

/** The parts of an ID that {@link GitHubJson#formatNodeId} made. */
record NodeId(String encoded, String type, String key) {
  static NodeId parse(String encoded) {
    String text =
        BaseEncoding.base64().canDecode(encoded)
            ? new String(BaseEncoding.base64().decode(encoded), UTF_8)
            : "";
    List<String> parts = Splitter.on(':').limit(2).splitToList(text);
    return new NodeId(encoded, parts.getFirst(), parts.getLast());
  }

  String getKey(String expectedType) {
    if (!type.equals(expectedType)) {
      throw describeAbsence();
    }
    return key;
  }

  /** Returns one of the key's numbers, which slashes separate. */
  long getNumber(String expectedType, int index) {
    return Splitter.on('/')
        .splitToStream(getKey(expectedType))
        .skip(index)
        .findFirst()
        .map(Longs::tryParse)
        .orElseThrow(this::describeAbsence);
  }

  HttpError describeAbsence() {
    return HttpError.notFound(
        "Could not resolve to a node with the global id of '%s'".formatted(encoded));
  }
}
