@import dev.legate.cluster.ShardLocation
@import dev.legate.cluster.admin.NodeDescription
@import dev.legate.core.catalog.CatalogNames
@import dev.legate.core.catalog.CatalogView
@import dev.legate.core.policy.NumberReserve
@import dev.legate.core.proto.Project
@import dev.legate.federation.SiteStatus
@import dev.legate.federation.SiteSummary
@import dev.legate.federation.Switchover
@import dev.legate.server.web.admin.SitePages
@import dev.legate.server.web.page.Formats
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@import java.util.List
@import java.util.Map
@param Page page
@param List<NodeDescription> nodes
@param List<ShardLocation> shards
@param List<NumberReserve> reserves
@param List<SiteSummary> sites
@param String lastBackup
@param String witnessFailure
@param CatalogView catalog
@param List<Project> projects
@param Map<Long, Long> backlogs
@param Switchover switchover = null
@param SiteStatus status = null
@param List<SitePages.LinkView> links = null
@param String statusError = null
@template.layout.document(page = page, title = "Sites", content = @`
  <div>
    <h1>Sites</h1>
    <p class="muted">As seen from ${page.site()}, ${page.site().equals(page.primary()) ? "the primary" : "a replica of " + page.primary()}.</p>
  </div>
  <div id="site-state" class="stack" data-live="/-/sites">
    @if(!witnessFailure.isEmpty())
      <p class="notice warning">A rollback could remain undetected, because ${witnessFailure}.</p>
    @endif
    @if(switchover != null)
      <p id="switchover" class="notice warning">
        The primary role is moving from ${switchover.formerPrimary()} to ${switchover.target()}:
        ${switchover.progress().getCompletedProjects()} of ${switchover.progress().getTotalProjects()} projects. ${switchover.progress().getWaitReason()}
      </p>
    @endif
    @template.admin.members(sites)
    <p class="muted">Last backup of this site: ${lastBackup}.</p>
    @if(status == null)
      <p class="notice danger">The backlog is unknown: ${statusError}</p>
    @else
      @template.admin.status(page, status, links, catalog)
    @endif
    @template.admin.nodes(nodes, shards)
    @if(!reserves.isEmpty())
      <section class="card">
        <div class="card-header"><h2>Shortest number reserves</h2><span class="muted small">Among this node's projects with recent reviews.</span></div>
        <ul class="item-list">
          @for(NumberReserve reserve : reserves)
            <li>
              <strong class="grow">${catalog.findProject(reserve.projectId()).map(CatalogNames::formatFullName).orElse("")}</strong>
              <span class="muted small">@template.project.reserve(reserve)</span>
            </li>
          @endfor
        </ul>
      </section>
    @endif
  </div>
  <section id="projects" class="card">
    <div class="card-header">
      <h2 class="grow">Leases and review numbers</h2>
      <form action="/-/sites#projects"><input type="search" name="q" value="${page.getParameter("q")}" aria-label="Find a project" placeholder="Find a project"></form>
    </div>
    <ul class="item-list">
      @for(Project project : projects.subList(0, Math.min(projects.size(), SitePages.PROJECT_COUNT)))
        <li>
          <a class="title-link grow" href="${Urls.toProject(project)}/settings/leases">${CatalogNames.formatFullName(project)}</a>
          @if(backlogs.containsKey(project.getId()))
            <span class="badge warning">${Formats.formatBytes(backlogs.get(project.getId()))} to deliver</span>
          @endif
          <%-- Each row is a request of its own, so that it is routed to a node that holds the project. --%>
          <div id="leases-${project.getId()}" class="row" data-deferred data-live="${Urls.toProject(project)}/settings/leases/summary"></div>
        </li>
      @else
        <li class="muted">No projects found.</li>
      @endfor
      @if(projects.size() > SitePages.PROJECT_COUNT)
        <li class="muted">Only the first ${SitePages.PROJECT_COUNT} projects are listed, those with the largest backlog first. Search for another by its name.</li>
      @endif
    </ul>
  </section>
`)
