@import dev.legate.server.web.page.Page
@import gg.jte.Content
@param Page page
@param String id = null
@param String action
@param String layout = null
@param String requiredSite = null
@param boolean reload = false
@param Content content
<%-- Inside a data-region, a form refreshes only that region unless reload is set. --%>
<form id="${id}" method="post" action="${action}" class="stack tight" data-reload="${reload}">
  <input type="hidden" name="_csrf" value="${page.csrfToken()}">
  <fieldset class="${layout}" data-required-site="${requiredSite}" disabled="${requiredSite != null && !page.isReachable(requiredSite)}">${content}</fieldset>
</form>
