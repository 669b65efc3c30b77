package dev.legate.server.pulls;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import dev.legate.core.alias.AliasView;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.proto.Review;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.StateFilter;
import dev.legate.server.http.PageRequest;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RefLabels;
import dev.legate.server.http.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;

/** One page of a project's reviews, selected by the query parameters of GitHub's lists. */
record ReviewListing(List<Review> reviews, boolean hasNextPage) {
  static ReviewListing read(RequestContext request, ReviewView view) {
    StateFilter state =
        Parameters.readChoice(
                request,
                "state",
                Map.of(
                    "open", StateFilter.OPEN, "closed", StateFilter.CLOSED, "all", StateFilter.ALL))
            .orElse(StateFilter.OPEN);
    boolean byUpdateTime =
        Parameters.readChoice(request, "sort", Map.of("created", false, "updated", true))
            .orElse(false);
    ScanOrder order = Parameters.readOrder(request, "direction").orElse(ScanOrder.DESCENDING);
    Predicate<Review> filter = createFilter(request, view).and(state::matches);
    PageRequest page = request.page();
    AtomicInteger matchCount = new AtomicInteger();
    List<Review> reviews = new ArrayList<>();
    Predicate<Review> visitor =
        review -> {
          if (filter.test(review) && matchCount.incrementAndGet() > page.offset()) {
            reviews.add(review);
          }
          return reviews.size() <= page.size();
        };
    if (byUpdateTime) {
      view.scanByUpdateTime(order, visitor);
    } else {
      view.scanByCreationTime(state, order, visitor);
    }
    return new ReviewListing(
        reviews.stream().limit(page.size()).toList(), reviews.size() > page.size());
  }

  void respond(RequestContext request, Function<Review, JsonNode> renderer) {
    request.respondSlice(reviews.stream().map(renderer).toList(), hasNextPage);
  }

  private static Predicate<Review> createFilter(RequestContext request, ReviewView view) {
    Parameters.rejectParameters(request, "mentioned", "issue_field_values");
    List<Predicate<Review>> filters = new ArrayList<>();
    AliasView aliases = request.access().getAliases(view.project());
    // No review has any of these.
    for (String name : List.of("assignee", "milestone", "type")) {
      request.queryParam(name).ifPresent(value -> filters.add(_ -> value.equalsIgnoreCase("none")));
    }
    Parameters.readTimeMillis(request, "since")
        .ifPresent(sinceMillis ->
            filters.add(review ->
                view.getActivity(review.getNumber()).getUpdatedAtMillis() >= sinceMillis));
    request
        .queryParam("head")
        .map(head ->
            RefLabels.findOwnRef(request, head)
                .map(RefNames::shortenBranch)
                .map(aliases::resolveBranch))
        .ifPresent(
            branch -> filters.add(review -> branch.equals(Optional.of(review.getSourceBranch()))));
    request
        .queryParam("base")
        .map(aliases::resolveBranch)
        .ifPresent(branch -> filters.add(review -> review.getTargetBranch().equals(branch)));
    request
        .queryParam("creator")
        .ifPresent(
            login -> filters.add(review -> review.getAuthor().getLogin().equalsIgnoreCase(login)));
    for (String label :
        Splitter.on(',')
            .trimResults()
            .omitEmptyStrings()
            .split(request.queryParam("labels").orElse(""))) {
      filters.add(review -> review.getLabelsList().stream().anyMatch(label::equalsIgnoreCase));
    }
    return review -> filters.stream().allMatch(filter -> filter.test(review));
  }
}
