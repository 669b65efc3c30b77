@import dev.legate.server.ruleset.RulesetService.ProjectRuleset
@import dev.legate.server.web.page.Page
@import java.util.List
@param Page page
@param List<ProjectRuleset> entries
@template.layout.project(page = page, title = "Rules", tab = "branches", content = @`
  <h1>Rules</h1>
  <p class="muted">The owners of the organization set these rules. They apply in addition to the project's own branch protection.</p>
  @for(ProjectRuleset entry : entries)
    <section class="card card-body stack tight">
      <div class="row">
        <h2 class="grow">${entry.ruleset().getDefinition().getName()}</h2>
        <span class="badge">${entry.pendingReasons().isEmpty() ? "active" : "pending"}</span>
      </div>
      @if(!entry.pendingReasons().isEmpty())
        <p class="notice warning">Pending: ${String.join("; ", entry.pendingReasons())}.</p>
      @endif
      @template.ruleset.summary(entry.ruleset().getDefinition())
    </section>
  @else
    <p class="card card-body muted">No ruleset covers this project.</p>
  @endfor
`)
