@import dev.legate.core.proto.FormerName
@import dev.legate.core.proto.Project
@import dev.legate.server.catalog.DisconnectedMergeService.ProjectSetting
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.project.SettingsPages
@import java.util.List
@param Page page
@param List<FormerName> formerNames
@param ProjectSetting disconnectedMerges
!{String url = page.projectUrl() + "/settings";}
!{boolean active = page.access().project().getLifecycle() == Project.Lifecycle.ACTIVE;}
!{boolean deleting = page.access().project().getLifecycle() == Project.Lifecycle.DELETING;}
@template.project.layout(page = page, title = "General settings", content = @`
  @template.ui.unreachable(page, page.primary(), "Changing these settings")
  @template.ui.form(page = page, action = url, layout = "card card-body stack", requiredSite = page.primary(), content = @`
    @template.ui.originals(SettingsPages.toFormValues(page.access().project()))
    @template.project.fields(page.access().project())
    <div class="row">
      <button class="button primary">Save</button>
      @template.ui.unsaved()
    </div>
  `)
  @for(FormerName name : formerNames)
    !{String fullName = name.getOwnerLogin() + "/" + name.getName();}
    @template.ui.form(page = page, action = url + "/former-names/release", layout = "card card-body row", requiredSite = page.primary(), content = @`
      <input type="hidden" data-key name="former_owner" value="${name.getOwnerLogin()}">
      <input type="hidden" data-key name="former_name" value="${name.getName()}">
      <div class="grow">
        <h2>Former name ${fullName}</h2>
        <p class="muted">Clones and links with this name reach this project, and no other project can take it.</p>
      </div>
      <button class="button danger" data-confirm="Release ${fullName}? Clones that use it will fail, or push to the next project with that name.">Release name</button>
    `)
  @endfor
  @template.ui.disconnectedMerges(page, url, disconnectedMerges.project(), disconnectedMerges.organization())
  @template.ui.form(page = page, action = url + (active ? "/archive" : "/unarchive"), layout = "card card-body row", requiredSite = page.primary(), content = @`
    <div class="grow">
      <h2>Archive</h2>
      <p class="muted">An archived project is read-only at every site.</p>
    </div>
    <button class="button" hidden="${deleting}" data-confirm="${active ? "Archive this project?" : null}">${active ? "Archive" : "Unarchive"} project</button>
  `)
  @template.ui.form(page = page, action = url + "/delete", layout = "card card-body row", requiredSite = page.primary(), content = @`
    <div class="grow">
      <h2>Delete</h2>
      <label class="muted" for="confirmation">Type ${page.access().fullName()} to confirm.</label>
    </div>
    <input id="confirmation" name="confirmation" autocomplete="off" required>
    <button class="button danger">Delete project</button>
  `)
`)
