@import dev.legate.core.proto.ProtectionRule
@import dev.legate.server.catalog.ProtectionService.Matches
@import dev.legate.server.web.page.Page
@import java.util.Map
@param Page page
@param Map<ProtectionRule, Matches> rules
@template.project.layout(page = page, title = "Branch protection", content = @`
  <p class="muted">A protected branch is always owned by ${page.primary()}. It cannot be force-pushed or deleted, and only administrators push to it without a review. A protected tag is created only by administrators, and is never moved or deleted.</p>
  @template.ui.unreachable(page, page.primary(), "Changing protection")
  @for(ProtectionRule rule : rules.keySet())
    @template.project.rule(page, rule, rules.get(rule))
  @endfor
  <details class="disclosure">
    <summary class="button">New rule</summary>
    @template.project.rule(page, ProtectionRule.newBuilder().setRequiredApprovals(1).build())
  </details>
`)
