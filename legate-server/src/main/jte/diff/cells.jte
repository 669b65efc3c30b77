@import dev.legate.server.web.diff.DiffCell
@param DiffCell cell
@param int oldNumber
@param int newNumber
@param boolean split
@if(cell == null)
  <td class="absent" colspan="2"></td>
@else
  !{String oldLabel = oldNumber == 0 ? null : Integer.toString(oldNumber);}
  !{String newLabel = newNumber == 0 ? null : Integer.toString(newNumber);}
  @if(!split || oldLabel != null)
    <td class="number${cell.cssClass()}">${oldLabel}</td>
  @endif
  @if(!split || newLabel != null)
    <td class="number${cell.cssClass()}">${newLabel}</td>
  @endif
  <td class="code${cell.cssClass()}" data-old="${oldLabel}" data-new="${newLabel}" data-note="${cell.findNote()}">${cell}</td>
@endif
