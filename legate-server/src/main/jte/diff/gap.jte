@import static dev.legate.server.web.page.Formats.formatCount
@import dev.legate.server.web.diff.DiffBlock.Gap
@param Gap gap
@param boolean split
!{int count = Math.min(gap.rowCount(), Gap.MAX_EXPANSION_ROW_COUNT);}
<tbody class="gap"><tr><td colspan="${split ? 4 : 3}">
  @if(gap.hasChanges())
    <span class="badge warning">${formatCount(gap.rowCount(), "more line")} with changes</span>
  @elseif(gap.rowCount() > Gap.STEP_ROW_COUNT)
    @if(gap.startRow() > 0)
      <button type="button" class="link-button" data-expand="${gap.formatStartQuery(Gap.STEP_ROW_COUNT)}">↓ ${Gap.STEP_ROW_COUNT} lines</button>
    @endif
    @if(!gap.last())
      <button type="button" class="link-button" data-expand="${gap.formatEndQuery(Gap.STEP_ROW_COUNT)}">↑ ${Gap.STEP_ROW_COUNT} lines</button>
    @endif
  @endif
  <button type="button" class="link-button" data-expand="${gap.formatStartQuery(count)}">Show ${formatCount(count, "line")}</button>
  ${gap.heading()}
</td></tr></tbody>
