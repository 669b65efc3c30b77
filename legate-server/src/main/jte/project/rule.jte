@import dev.legate.core.proto.ProtectionRule
@import dev.legate.server.web.page.Page
@param Page page
@param ProtectionRule rule
!{String url = page.projectUrl() + "/settings/protection";}
!{boolean exists = !rule.getPattern().isEmpty();}
@template.ui.form(page = page, action = url, layout = "card card-body stack", disabled = !page.isPrimaryReachable(), content = @`
  @if(exists)
    <h2>@template.ui.icon("lock") ${rule.getPattern()}</h2>
    <input type="hidden" name="pattern" value="${rule.getPattern()}">
  @else
    <label class="field">Branch pattern
      <input name="pattern" required placeholder="release/*">
      <span class="muted small">* matches within one segment of a name, ** across segments.</span>
    </label>
  @endif
  <div class="tiles">
    <div class="stack tight">
      <label class="field">Required approvals <input type="number" name="required_approvals" min="0" value="${rule.getRequiredApprovals()}" required></label>
      <label class="choice"><input type="checkbox" name="require_code_owners" checked="${rule.getRequireCodeOwners()}">Require approval from CODEOWNERS</label>
      <label class="choice"><input type="checkbox" name="allow_contributor_approvals" checked="${rule.getAllowContributorApprovals()}">Count approvals from users who pushed code to the review</label>
    </div>
    <label class="field">Required statuses <textarea name="required_statuses" placeholder="One context on each line">${String.join("\n", rule.getRequiredStatusesList())}</textarea></label>
  </div>
  <div class="row">
    <button class="button primary">${exists ? "Save rule" : "Add rule"}</button>
    @if(exists)
      <button class="button danger" formaction="${url}/delete" data-confirm="Stop protecting ${rule.getPattern()}?">Delete rule</button>
    @endif
  </div>
`)
