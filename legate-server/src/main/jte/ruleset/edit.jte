@import dev.legate.core.proto.Account
@import dev.legate.core.proto.RulesetDefinition.Target
@import dev.legate.core.ruleset.Rulesets
@import dev.legate.core.ruleset.Rulesets.Subject
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.ruleset.RuleInputs
@import dev.legate.server.web.ruleset.RulesetForm
@import dev.legate.server.web.ruleset.RulesetPages
@param Page page
@param Account organization
@param RulesetForm form
!{var definition = form.ruleset().getDefinition();}
!{var conditions = definition.getConditions();}
!{boolean exists = form.ruleset().getId() != 0;}
!{String listUrl = RulesetPages.toListUrl(organization.getLogin());}
!{String url = exists ? listUrl + "/" + form.ruleset().getId() : listUrl;}
!{String title = exists ? definition.getName() : "New ruleset";}
@template.layout.document(page = page, title = title, content = @`
  <h1><a href="${listUrl}">Rulesets of ${organization.getLogin()}</a> / ${title}</h1>
  @template.ui.unreachable(page, page.primary(), "Changing rulesets")
  @template.ui.form(page = page, action = url, layout = "stack", requiredSite = page.primary(), content = @`
    <input type="hidden" name="version" value="${form.ruleset().getCatalogVersion()}">
    <section class="card card-body stack">
      <div class="tiles">
        <label class="field">Name <input name="name" value="${definition.getName()}" maxlength="100" required></label>
        <label class="field">Enforcement
          <select name="enforcement">
            <option value="active">Active</option>
            <option value="disabled" selected="${!Rulesets.isActive(form.ruleset())}">Disabled</option>
          </select>
        </label>
        <label class="field">Applies to
          <select name="target">
            <option value="branch">Branches</option>
            <option value="tag" selected="${definition.getTarget() == Target.TAG}">Tags</option>
            <option value="push" selected="${definition.getTarget() == Target.PUSH}">Every push</option>
          </select>
        </label>
      </div>
      <p class="muted">Write one entry on each line. Names take the wildcards of branch protection, ~ALL means all, and ~DEFAULT_BRANCH a project's default branch.</p>
      <div class="tiles rule-refs">
        <label class="field">Branches or tags <textarea name="refs">${String.join("\n", conditions.getRefName().getIncludeList())}</textarea></label>
        <label class="field">Except these refs <textarea name="excluded_refs">${String.join("\n", conditions.getRefName().getExcludeList())}</textarea></label>
      </div>
      @if(conditions.hasRepositoryId())
        <p class="muted">The ruleset selects the projects with the IDs ${conditions.getRepositoryId().getRepositoryIdsList().toString()}. The API changes that list.</p>
      @else
        <div class="tiles">
          <label class="field">Projects <textarea name="projects">${String.join("\n", conditions.getRepositoryName().getIncludeList())}</textarea></label>
          <label class="field">Except these projects <textarea name="excluded_projects">${String.join("\n", conditions.getRepositoryName().getExcludeList())}</textarea></label>
        </div>
        <label class="choice"><input type="checkbox" name="protect_names" checked="${conditions.getRepositoryName().getProtected()}">Only owners can rename a project out of this ruleset</label>
      @endif
      <label class="field">Who may bypass it <textarea name="bypass" placeholder="owners, admins, writers, deploy-keys, team:SLUG or user:LOGIN">${form.formatBypassActors()}</textarea></label>
    </section>
    @template.ruleset.rules("Refs", "For branches and tags.", RuleInputs.listInputs(definition, Subject.REF))
    @template.ruleset.rules("Merges", "For branches, which then belong to " + page.primary() + " and change only by merging a review.", RuleInputs.listInputs(definition, Subject.MERGE))
    @template.ruleset.rules("Commits", "For each new commit, also one that a merge creates. Regular expressions have RE2 syntax.", RuleInputs.listInputs(definition, Subject.COMMIT))
    @template.ruleset.rules("Files", "For each file that a new commit changes.", RuleInputs.listInputs(definition, Subject.FILE))
    <div class="row">
      <button class="button primary">${exists ? "Save ruleset" : "Create ruleset"}</button>
      @template.ui.unsaved()
      @if(exists)
        <button class="button danger" formaction="${url}/delete" data-confirm="Delete the ruleset ${definition.getName()}?">Delete ruleset</button>
      @endif
    </div>
  `)
`)
