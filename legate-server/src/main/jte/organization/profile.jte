@import static dev.legate.server.web.organization.OrganizationPages.getSettingsUrl
@import dev.legate.core.proto.Account
@import dev.legate.server.auth.Permission
@import dev.legate.server.catalog.DisconnectedMergeService.Setting
@import dev.legate.server.web.organization.OrganizationPages
@import dev.legate.server.web.page.Page
@param Page page
@param Account organization
@param boolean canManage
@param Setting disconnectedMerges
!{Permission current = Permission.fromRole(organization.getMemberRole());}
@template.organization.layout(page = page, organization = organization, title = "Profile", canManage = canManage, content = @`
  @if(canManage)
    @template.ui.form(page = page, action = getSettingsUrl(organization, "/profile"), layout = "card card-body stack", requiredSite = page.primary(), content = @`
      @template.ui.originals(OrganizationPages.toFormValues(organization))
      <label class="field">Name <input name="name" value="${organization.getDisplayName()}"></label>
      <label class="field">Permission of every member in every project
        <select name="permission">
          @for(Permission permission : Permission.values())
            <option selected="${permission == current}">${permission.toString()}</option>
          @endfor
        </select>
      </label>
      <div class="row"><button class="button primary">Save profile</button> @template.ui.unsaved()</div>
    `)
    @template.ui.disconnectedMerges(page, getSettingsUrl(organization, "/profile"), disconnectedMerges, null)
  @else
    <p class="card card-body">${organization.getDisplayName()} The permission of every member in every project is <strong>${current.toString()}</strong>.</p>
  @endif
`)
