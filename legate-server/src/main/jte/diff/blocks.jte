@import dev.legate.server.web.diff.DiffBlock
@import dev.legate.server.web.diff.DiffRow
@import dev.legate.server.web.diff.FileView
@param FileView file
@for(DiffBlock block : file.blocks())
  @if(block instanceof DiffBlock.Gap gap)
    @template.diff.gap(gap, file.split())
  @elseif(block instanceof DiffBlock.Rows visible)
    <tbody data-highlight>
    @for(DiffRow row : visible.rows())
      @template.diff.row(file, row)
    @endfor
    </tbody>
  @endif
@endfor
