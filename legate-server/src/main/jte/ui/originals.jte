@import dev.legate.server.web.page.FormValues
@param FormValues values
@for(var field : values.listOriginals().entrySet())
  <input type="hidden" name="${field.getKey()}" value="${field.getValue()}">
@endfor
