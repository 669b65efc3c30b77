@import dev.legate.server.web.diff.DiffCell
@import dev.legate.server.web.diff.DiffRow
@import dev.legate.server.web.diff.FileView
@import gg.jte.Content
@param FileView file
@param DiffRow row
<tr class="${row.isChanged() ? "changed" : null}">
@if(file.split())
  @template.diff.cells(row.oldCell(), row.oldNumber(), 0, true)
  @template.diff.cells(row.newCell(), 0, row.newNumber(), true)
@else
  !{DiffCell cell = row.newCell() == null ? row.oldCell() : row.newCell();}
  @template.diff.cells(cell, row.oldNumber(), row.newNumber(), false)
@endif
</tr>
!{Content oldThreads = file.findLineAnnotation(true, row.oldNumber());}
!{Content newThreads = file.findLineAnnotation(false, row.newNumber());}
@if(oldThreads != null || newThreads != null)
  !{Content oldRegion = oldThreads == null ? null : @`<div id="${file.formatRegionId(true, row.oldNumber())}" class="annotation" data-region>${oldThreads}</div>`;}
  !{Content newRegion = newThreads == null ? null : @`<div id="${file.formatRegionId(false, row.newNumber())}" class="annotation" data-region>${newThreads}</div>`;}
  <tr class="annotations">
    @if(file.split())
      <td colspan="2">${oldRegion}</td><td colspan="2">${newRegion}</td>
    @else
      <td colspan="3">${oldRegion}${newRegion}</td>
    @endif
  </tr>
@endif
