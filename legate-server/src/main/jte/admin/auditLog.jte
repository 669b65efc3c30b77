@import static dev.legate.server.web.page.Formats.abbreviateId
@import com.fasterxml.jackson.databind.JsonNode
@import dev.legate.server.audit.AuditLog
@import dev.legate.server.web.page.Page
@import java.time.Instant
@import org.eclipse.jgit.lib.ObjectId
@param Page page
@param AuditLog.Page log
<%-- The site that lists the flagged entries, if it may be another one. --%>
@param String flaggingSite = null
<form class="row">
  <input type="search" name="actor" value="${page.getParameter("actor")}" aria-label="User" placeholder="Any user">
  <label class="choice"><input type="checkbox" name="flagged" value="true" data-required-site="${flaggingSite}" disabled="${flaggingSite != null && !page.isReachable(flaggingSite)}" checked="${page.getParameter("flagged").equals("true")}">Only flagged entries</label>
  <button class="button">Filter</button>
</form>
<ul id="audit-entries" class="card item-list" data-live="${log.entries().stream().allMatch(entry -> entry.path("final").asBoolean()) ? null : "#"}">
  @for(JsonNode entry : log.entries())
    <li>
      <div class="grow">
        @if(entry.hasNonNull("project"))
          !{String project = entry.path("project").asText();}
          <a href="/${project}/settings/audit?flagged=true">${project}</a>
          @if(entry.path("truncated").asBoolean())
            <span class="muted small">lists more changes of this write</span>
          @endif
        @endif
        @for(JsonNode event : entry.path("events"))
          <div>
            <strong>${event.path("action").asText()}</strong>
            @for(var field : event.properties())
              !{String value = field.getValue().isContainerNode() ? field.getValue().toString() : field.getValue().asText("");}
              @if(!field.getKey().equals("action") && !value.isEmpty())
                <span class="muted small">${field.getKey()}</span> <code title="${value}">${ObjectId.isId(value) ? abbreviateId(value) : value}</code>
              @endif
            @endfor
          </div>
        @endfor
        <div class="muted small">
          ${entry.path("actor").asText("Legate")} · @template.ui.time(Instant.parse(entry.path("time").asText()))
          @template.ui.finality(page, entry.path("final").asBoolean())
        </div>
      </div>
      @for(JsonNode flag : entry.path("flags"))
        <span class="badge danger">${flag.asText()}</span>
      @endfor
      <span class="site">${entry.path("site").asText()}</span>
    </li>
  @else
    <li class="muted">No entries on this page.</li>
  @endfor
</ul>
@if(log.next().isPresent())
  <form>
    <input type="hidden" name="actor" value="${page.getParameter("actor")}">
    <input type="hidden" name="flagged" value="${page.getParameter("flagged")}">
    <input type="hidden" name="catalog_before" value="${log.next().get().catalogBefore()}">
    <button class="button" name="before" value="${log.next().get().before()}">Older entries</button>
  </form>
@endif
