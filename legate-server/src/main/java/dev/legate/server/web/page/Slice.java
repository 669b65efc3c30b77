package dev.legate.server.web.page;

import dev.legate.server.http.RequestContext;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** One page of a list, with the URL of all pages, to which a {@code page} parameter is added. */
public record Slice<T>(List<T> items, int number, boolean hasNext, String listUrl) {
  public static final int SIZE = 50;

  /** Returns the index of the first item of the requested page. */
  public static int getOffset(RequestContext request) {
    return (request.page().number() - 1) * SIZE;
  }

  /** Cuts the requested page from {@code allItems}, reading one item past its end. */
  public static <T> Slice<T> of(RequestContext request, Stream<T> allItems) {
    return of(request, allItems, SIZE);
  }

  public static <T> Slice<T> of(RequestContext request, Stream<T> allItems, int pageSize) {
    long offset = (request.page().number() - 1L) * pageSize;
    List<T> items = allItems.skip(offset).limit(pageSize + 1L).toList();
    return of(request, items.subList(0, Math.min(items.size(), pageSize)), items.size() > pageSize);
  }

  public static <T> Slice<T> of(RequestContext request, List<T> items, boolean hasNext) {
    String listUrl = request.http().path();
    for (Map.Entry<String, List<String>> parameter : request.http().queryParamMap().entrySet()) {
      if (!parameter.getKey().equals("page") && !parameter.getValue().isEmpty()) {
        listUrl = Urls.addParameter(listUrl, parameter.getKey(), parameter.getValue().getFirst());
      }
    }
    return new Slice<>(items, request.page().number(), hasNext, listUrl);
  }

  public <R> Slice<R> map(Function<T, R> mapper) {
    return new Slice<>(items.stream().map(mapper).toList(), number, hasNext, listUrl);
  }

  public String getPageUrl(int pageNumber) {
    return Urls.addParameter(listUrl, "page", pageNumber);
  }
}
