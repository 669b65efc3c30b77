package dev.legate.server.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.legate.core.RefusedException;
import dev.legate.storage.admission.Reservation;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jetty.util.UrlEncoded;

/** Reads and parses a body that is held in memory: JSON or a form. Packs and files are streamed. */
final class RequestBody {

  static final int MAX_BYTES = 16 << 20;

  /** Enough for a sign-in form. All anonymous requests share one user's memory. */
  static final int MAX_ANONYMOUS_BYTES = 32 << 10;

  private static final int MAX_FIELD_COUNT = 10_000;

  /** Long text is held as bytes, as UTF-16 in the parser, as a string and in a command. */
  private static final int HEAP_BYTES_PER_BYTE = 6;

  /** Short tokens cost more in addition, but the parsers limit their number. */
  private static final int TOKEN_HEAP_BYTES_PER_BYTE = 24;

  private static final int MAX_TOKEN_HEAP_BYTES = 16 << 20;

  private final ByteString content;

  private RequestBody(ByteString content) {
    this.content = content;
  }

  /** Takes ownership of {@code content}. */
  static RequestBody wrap(byte[] content) {
    return new RequestBody(UnsafeByteOperations.unsafeWrap(content));
  }

  /** Reads {@code input}, and reserves for its parsed form as it arrives. */
  static RequestBody read(
      InputStream input, long announcedBytes, int maxBytes, Reservation reservation)
      throws IOException {
    requireAllowedSize(announcedBytes, maxBytes);
    ByteString.Output content = ByteString.newOutput();
    byte[] buffer = new byte[8 << 10];
    for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
      long size = (long) content.size() + count;
      requireAllowedSize(size, maxBytes);
      reservation.growTo(
          HEAP_BYTES_PER_BYTE * size
              + Math.min(MAX_TOKEN_HEAP_BYTES, TOKEN_HEAP_BYTES_PER_BYTE * size));
      content.write(buffer, 0, count);
    }
    return new RequestBody(content.toByteString());
  }

  ByteString getContent() {
    return content;
  }

  InputStream openContent() {
    return content.newInput();
  }

  Map<String, List<String>> parseForm() {
    Map<String, List<String>> fields = new LinkedHashMap<>();
    int fieldCount = 0;
    for (String field : Splitter.on('&').omitEmptyStrings().split(content.toStringUtf8())) {
      if (++fieldCount > MAX_FIELD_COUNT) {
        throw HttpError.badRequest("A form is limited to %d fields".formatted(MAX_FIELD_COUNT));
      }
      try {
        UrlEncoded.decodeUtf8To(
            field,
            0,
            field.length(),
            (name, value) -> fields.computeIfAbsent(name, _ -> new ArrayList<>()).add(value),
            /* allowBadPercent= */ false,
            /* allowBadUtf8= */ true,
            /* allowTruncatedUtf8= */ true);
      } catch (IllegalArgumentException e) {
        throw HttpError.badRequest("The form has an invalid percent-encoding");
      }
    }
    return fields;
  }

  /** Binds the body to {@code type}. An empty body is read as an empty object. */
  <T> T parseJson(Class<T> type) {
    try {
      requireEncodableText();
      T value =
          content.isEmpty()
              ? Json.MAPPER.readValue("{}", type)
              : Json.MAPPER.readValue(content.newInput(), type);
      if (value == null) {
        throw HttpError.badRequest("The request body must not be null");
      }
      return value;
    } catch (JsonMappingException e) {
      throw describeBindingFailure(e);
    } catch (StreamConstraintsException e) {
      throw HttpError.badRequest("The request body exceeds a limit: " + e.getOriginalMessage());
    } catch (JsonProcessingException e) {
      throw HttpError.badRequest("The request body is not valid JSON: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw HttpError.badRequest("The request body is not valid JSON: " + e.getMessage());
    }
  }

  /** UTF-8 would store an unpaired surrogate as "?", after every check of the text has passed. */
  private void requireEncodableText() throws IOException {
    try (JsonParser parser = Json.MAPPER.createParser(content.newInput())) {
      while (parser.nextToken() != null) {
        if (parser
            .getText()
            .codePoints()
            .anyMatch(code -> Character.getType(code) == Character.SURROGATE)) {
          throw HttpError.invalid(
              "The text at %s has an unpaired UTF-16 surrogate"
                  .formatted(parser.getParsingContext().pathAsPointer()));
        }
      }
    }
  }

  private static RuntimeException describeBindingFailure(JsonMappingException exception) {
    return switch (exception.getCause()) {
      case HttpError error -> error;
      case RefusedException refused -> refused;

      case null, default -> {
        String field = Json.formatPath(exception);
        yield field.isEmpty()
            ? HttpError.badRequest("The request body does not have the expected JSON structure")
            : HttpError.invalid("Invalid value for field " + field);
      }
    };
  }

  private static void requireAllowedSize(long byteCount, int maxBytes) {
    if (byteCount > maxBytes) {
      throw new HttpError(
          413, "bad_request", "The request body is limited to %d bytes".formatted(maxBytes));
    }
  }
}
