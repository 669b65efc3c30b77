package dev.legate.testing.benchmark.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/**
 * An HTTP/1.1 request or response, read with the least possible work. Header names are lowercase.
 */
public record HttpMessage(String startLine, Map<String, String> headers, String body) {
  /**
   * Reads a message whose body, if any, has a length, is chunked or ends with the connection. Bytes
   * map to Latin-1.
   */
  public static HttpMessage read(InputStream input) throws IOException {
    String startLine = readLine(input);
    Map<String, String> headers = new HashMap<>();
    for (String line = readLine(input); !line.isEmpty(); line = readLine(input)) {
      int colonIndex = line.indexOf(':');
      headers.put(
          line.substring(0, colonIndex).toLowerCase(Locale.ROOT),
          line.substring(colonIndex + 1).strip());
    }
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    if (headers.containsKey("transfer-encoding")) {
      int chunkSize;
      do {
        chunkSize = Integer.parseInt(readLine(input), 16);
        body.write(input.readNBytes(chunkSize));
        input.skipNBytes(2);
      } while (chunkSize > 0);
    } else if (startLine.startsWith("HTTP/")
        && !headers.containsKey("content-length")
        && "close".equals(headers.get("connection"))) {
      input.transferTo(body);
    } else {
      body.write(input.readNBytes(Integer.parseInt(headers.getOrDefault("content-length", "0"))));
    }
    return new HttpMessage(startLine, headers, body.toString(ISO_8859_1));
  }

  static String readLine(InputStream input) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int value = input.read(); value != '\n'; value = input.read()) {
      if (value < 0) {
        throw new EOFException("The connection was closed");
      }
      line.append((char) value);
    }
    return line.toString().stripTrailing();
  }
}
