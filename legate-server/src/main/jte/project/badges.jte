@import static dev.legate.server.web.page.Formats.formatConstant
@import dev.legate.core.proto.Project
@param Project project
<span class="badge neutral">${formatConstant(project.getVisibility())}</span>
@if(project.getLifecycle() != Project.Lifecycle.ACTIVE)
  <span class="badge warning">${formatConstant(project.getLifecycle())}</span>
@endif
