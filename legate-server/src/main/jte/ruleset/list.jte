@import dev.legate.core.proto.Account
@import dev.legate.core.proto.Ruleset
@import dev.legate.core.ruleset.Rulesets
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.ruleset.RulesetPages
@import java.util.List
@import java.util.Map
@param Page page
@param Account organization
@param Map<Ruleset, List<String>> lackingSites
!{String url = RulesetPages.toListUrl(organization.getLogin());}
@template.organization.layout(page = page, organization = organization, title = "Rulesets of " + organization.getLogin(), content = @`
  <div class="row">
    <a class="button primary" href="${url}/new">New ruleset</a>
  </div>
  <p class="muted">A ruleset covers present and future projects, and each site enforces it by itself. A project's page Rules shows whether it is still pending there.</p>
  @for(Ruleset ruleset : lackingSites.keySet())
    <section class="card card-body stack tight">
      <div class="row">
        <h2 class="grow"><a href="${url}/${ruleset.getId()}">${ruleset.getDefinition().getName()}</a></h2>
        <span class="badge">${Rulesets.isActive(ruleset) ? "active" : "disabled"}</span>
      </div>
      @if(!lackingSites.get(ruleset).isEmpty())
        <p class="notice warning">Pending: this version has not reached ${String.join(", ", lackingSites.get(ruleset))}.</p>
      @endif
      @template.ruleset.summary(ruleset.getDefinition())
    </section>
  @else
    <p class="card card-body muted">No rulesets yet.</p>
  @endfor
`)
