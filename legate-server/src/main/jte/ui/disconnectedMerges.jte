@import dev.legate.server.catalog.DisconnectedMergeService.Setting
@import dev.legate.server.web.page.Page
@param Page page
@param String url
@param Setting setting
@param Setting inherited
<%-- inherited is the setting of a project's organization, or null on the organization's own page. --%>
!{boolean isInherited = inherited != null && inherited.allowed();}
@template.ui.form(page = page, action = url + "/disconnected-merges", layout = "card card-body row", requiredSite = page.primary(), content = @`
  <div class="grow">
    <h2>Merges during a cut</h2>
    <p class="muted">
      @if(setting.allowed())
        <strong>Allowed@if(setting.expiresAt() != null) until @template.ui.time(setting.expiresAt())@endif.</strong>
      @elseif(!isInherited)
        <strong>Refused.</strong>
      @endif
      @if(isInherited)
        <strong>Allowed by the organization@if(inherited.expiresAt() != null) until @template.ui.time(inherited.expiresAt())@endif.</strong>
      @endif
      A merge to a protected branch that does not wait for a disconnected site can miss a failing status, a thread or a veto there.
    </p>
  </div>
  @if(setting.allowed())
    <button class="button" name="refuse">Refuse merges</button>
  @else
    <select name="hours" aria-label="How long merges are allowed">
      <option value="1">For 1 hour</option>
      <option value="8" selected>For 8 hours</option>
      <option value="72">For 3 days</option>
      <option value="0">Without expiry</option>
    </select>
    <button class="button danger" name="allow" data-confirm="Allow merges that can miss a failing status or a veto?">Allow merges</button>
  @endif
`)
