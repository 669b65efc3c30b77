@import dev.legate.core.proto.ProtectionRule
@import dev.legate.core.ref.BranchPattern
@import dev.legate.server.catalog.ProtectionService.Matches
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.project.SettingsPages
@param Page page
@param ProtectionRule rule
@param Matches matches = null
!{String url = page.projectUrl() + "/settings/protection";}
!{boolean exists = !rule.getPattern().isEmpty();}
@template.ui.form(page = page, action = exists ? url + "/update" : url, layout = "card card-body stack", requiredSite = page.primary(), content = @`
  @if(exists)
    <h2>@template.ui.icon("lock") ${rule.getPattern()}</h2>
    @if(matches.names().isEmpty())
      <p class="notice warning">This pattern matches nothing yet.</p>
    @else
      <p class="muted">Matches ${String.join(", ", matches.names())}${matches.truncated() ? " and more" : ""}.</p>
    @endif
    @if(rule.getRestrictMergers())
      <p class="muted">Only administrators and the users and teams in this rule's <code>restrictions</code> may merge. The API changes that list.</p>
    @endif
    @template.ui.originals(SettingsPages.toFormValues(rule))
    <input type="hidden" data-key name="pattern" value="${rule.getPattern()}">
  @else
    <label class="field">Branch or tag pattern
      <input name="pattern" required placeholder="release/*">
      <span class="muted small">* matches within one segment of a name, ** across segments, ? one character and [0-9] one of a set. Write refs/tags/v* for tags.</span>
    </label>
  @endif
  <div class="tiles" hidden="${new BranchPattern(rule.getPattern()).isForTags()}">
    <div class="stack tight">
      <label class="field">Required approvals <input type="number" name="required_approvals" min="0" value="${rule.getRequiredApprovals()}" required></label>
      <label class="choice"><input type="checkbox" name="require_code_owners" checked="${rule.getRequireCodeOwners()}">Require approval from CODEOWNERS</label>
      <label class="choice"><input type="checkbox" name="allow_contributor_approvals" checked="${rule.getAllowContributorApprovals()}">Count approvals from users who pushed code to the review</label>
      <label class="choice"><input type="checkbox" name="require_up_to_date" checked="${rule.getRequireUpToDate()}">Require the review to include all changes of the target</label>
      <label class="choice"><input type="checkbox" name="merge_queue" checked="${rule.getMergeQueue()}">Merge only through a queue that tests each result</label>
      <label class="choice"><input type="checkbox" name="require_resolved_threads" checked="${rule.getRequireResolvedThreads()}">Require all threads to be resolved</label>
      <label class="choice"><input type="checkbox" name="require_linear_history" checked="${rule.getRequireLinearHistory()}">Allow no merge commits</label>
      <label class="choice"><input type="checkbox" name="enforce_admins" checked="${rule.getEnforceAdmins()}">Allow no direct pushes by administrators</label>
    </div>
    <label class="field">Required statuses <textarea name="required_statuses" placeholder="One context on each line">${String.join("\n", rule.getRequiredStatusesList())}</textarea></label>
    <label class="field">Who may report them <textarea name="status_reporters" placeholder="One pair on each line, such as ci/build @jenkins">${SettingsPages.formatReporters(rule)}</textarea></label>
  </div>
  <div class="row">
    <button class="button primary">${exists ? "Save rule" : "Add rule"}</button>
    @template.ui.unsaved()
    @if(exists)
      <button class="button danger" formaction="${url}/delete" data-confirm="Stop protecting ${rule.getPattern()}?">Delete rule</button>
    @endif
  </div>
`)
