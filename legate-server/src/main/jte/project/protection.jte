@import dev.legate.core.proto.ProtectionRule
@import dev.legate.server.web.page.Page
@import java.util.List
@param Page page
@param List<ProtectionRule> rules
@template.project.layout(page = page, title = "Branch protection", content = @`
  <p class="muted">A protected branch is always owned by ${page.primary()}. It cannot be force-pushed or deleted, and only administrators push to it without a review.</p>
  @template.ui.unreachable(page, page.primary(), "Changing protection")
  @for(ProtectionRule rule : rules)
    @template.project.rule(page, rule)
  @endfor
  <details class="disclosure">
    <summary class="button">New rule</summary>
    @template.project.rule(page, ProtectionRule.newBuilder().setRequiredApprovals(1).build())
  </details>
`)
