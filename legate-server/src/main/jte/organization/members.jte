@import dev.legate.server.web.organization.OrganizationPages.MemberRow
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@param Page page
@param Slice<MemberRow> members
@param String url
@param boolean canManage
@param boolean isTeam
<form><input type="search" name="q" value="${page.getParameter("q")}" aria-label="Find a member" placeholder="Find a member"></form>
<ul class="card item-list">
  @for(MemberRow member : members.items())
    !{String login = member.user().getLogin();}
    <li>
      @template.ui.avatar(login)
      <div class="grow"><strong>${login}</strong> <span class="muted">${member.user().getDisplayName()}</span></div>
      @if(member.isOwner())
        <span class="badge info">owner</span>
      @endif
      @if(member.user().getSuspended())
        <span class="badge danger">suspended</span>
      @endif
      @if(canManage)
        @template.ui.form(page = page, action = url, layout = "row", requiredSite = page.primary(), content = @`
          <input type="hidden" data-key name="login" value="${login}">
          @if(!isTeam)
            <button class="button small" name="${member.isOwner() ? "member" : "owner"}">${member.isOwner() ? "Make member" : "Make owner"}</button>
          @endif
          <button class="button small danger" name="remove" data-confirm="Remove ${login} from ${isTeam ? "this team" : "the organization and all of its teams"}?">Remove</button>
        `)
      @endif
    </li>
  @else
    <li class="muted">No members found.</li>
  @endfor
</ul>
@template.ui.pager(members)
@if(canManage)
  @template.ui.form(page = page, action = url, layout = "card card-body row bottom", requiredSite = page.primary(), content = @`
    <label class="field grow">Login <input name="login" required></label>
    <button class="button primary" name="add">Add member</button>
  `)
@endif
