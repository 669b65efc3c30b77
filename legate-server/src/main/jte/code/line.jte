@import static dev.legate.server.web.page.Formats.revealInvisibleCharacters
@param int number
@param String text
<td class="number"><a href="#L${number}" tabindex="-1">${number}</a></td><td class="code" data-new="${number}">${revealInvisibleCharacters(text)}</td>
