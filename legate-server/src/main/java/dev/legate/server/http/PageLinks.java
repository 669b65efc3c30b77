package dev.legate.server.http;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.javalin.http.Context;
import java.util.ArrayList;
import java.util.List;

/** The links from the page {@code number} of a list to its other pages, as GitHub writes them. */
record PageLinks(Context http, String baseUrl, int number) {
  /** {@code lastPage} is 0 if it is unknown. */
  void setHeader(boolean hasNextPage, int lastPage) {

    List<String> links = new ArrayList<>();
    if (hasNextPage) {
      links.add(formatLink(number + 1, "next"));
    }
    if (lastPage > number) {
      links.add(formatLink(lastPage, "last"));
    }
    if (number > 1) {
      links.add(formatLink(1, "first"));
      links.add(formatLink(number - 1, "prev"));
    }
    if (!links.isEmpty()) {
      http.header("Link", String.join(", ", links));
    }
  }

  private String formatLink(int pageNumber, String relation) {
    String otherParameters =
        Splitter.on('&')
            .omitEmptyStrings()
            .splitToStream(Strings.nullToEmpty(http.queryString()))
            .filter(parameter -> !parameter.startsWith("page="))
            .map(parameter -> parameter + "&")
            .collect(joining());
    return "<%s%s?%spage=%d>; rel=\"%s\""
        .formatted(baseUrl, http.path(), otherParameters, pageNumber, relation);
  }
}
