@import static dev.legate.server.web.page.Formats.formatConstant
@import dev.legate.core.proto.Account
@import dev.legate.server.auth.Permission
@import dev.legate.server.catalog.ProjectService
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@import dev.legate.server.web.project.SettingsPages
@param Page page
@param Account owner
@param Slice<ProjectService.Member> members
!{String url = page.projectUrl() + "/settings/members";}
!{boolean inOrganization = owner.getType() == Account.Type.ORGANIZATION;}
@template.project.layout(page = page, title = "Members", content = @`
  <p class="muted">
    Readers browse and comment. Writers also push, vote and merge. Administrators also change settings.
    @if(inOrganization)
      The owners of ${owner.getLogin()} are always administrators. The base permission of its members is <strong>${formatConstant(owner.getMemberRole())}</strong>.
    @else
      The owner, ${owner.getLogin()}, is always an administrator.
    @endif
  </p>
  @template.ui.unreachable(page, page.primary(), "Changing permissions")
  <ul class="card item-list">
    @for(ProjectService.Member member : members.items())
      <li>
        @template.ui.avatar(member.name())
        <div class="grow"><strong>${member.name()}</strong> @if(member.team())<span class="badge info">team</span>@endif</div>
        @template.ui.form(page = page, action = url, layout = "row", requiredSite = page.primary(), content = @`
          <input type="hidden" data-key name="name" value="${member.name()}">
          <input type="hidden" data-key name="kind" value="${member.team() ? "team" : "user"}">
          @template.ui.originals(SettingsPages.toFormValues(member.permission()))
          @template.ui.unsaved()
          @template.project.permissionSelect("Permission of " + member.name(), member.permission())
          <button class="button">Save</button>
          <button class="button danger" name="remove" data-confirm="Remove ${member.name()}?">Remove</button>
        `)
      </li>
    @else
      <li class="muted">No user or team has been added.</li>
    @endfor
  </ul>
  @template.ui.pager(members)
  @template.ui.form(page = page, action = url, layout = "card card-body row bottom", requiredSite = page.primary(), content = @`
    <label class="field grow">${inOrganization ? "Login or team slug" : "Login"} <input name="name" required></label>
    @if(inOrganization)
      <select name="kind" aria-label="Kind of member"><option>user</option><option>team</option></select>
    @endif
    @template.project.permissionSelect("Permission of the new member", Permission.WRITE)
    <button class="button primary" data-keep-text name="add">Add member</button>
  `)
`)
