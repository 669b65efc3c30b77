@import dev.legate.server.web.page.Page
@import gg.jte.Content
@param Page page
@param String label
@param String name = "body"
@param String value = ""
@param Content tools = null
@param Content buttons
<div class="editor stack tight">
  <%-- Browsers drop the first line break of a text area. --%>
  <textarea name="${name}" aria-label="${label}" placeholder="${label}">${"\n" + value}</textarea>
  <div class="editor-preview markdown" hidden></div>
  <div class="row">
    <button type="button" class="link-button" data-toggle-preview="${page.projectUrl()}/preview">Preview</button>
    ${tools}
    <div class="row push-right">${buttons}</div>
  </div>
</div>
