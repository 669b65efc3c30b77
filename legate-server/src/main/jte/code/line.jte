@import dev.legate.server.diff.InvisibleCharacters
@param int number
@param String text
<td class="number"><a href="#L${number}" tabindex="-1">${number}</a></td><td class="code" data-new="${number}">${InvisibleCharacters.revealAll(text)}</td>
