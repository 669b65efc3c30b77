@import static dev.legate.server.web.page.Formats.formatCount
@import dev.legate.core.policy.NumberReserve
@param NumberReserve reserve
${reserve.site()} holds ${formatCount(reserve.reservedCount(), "review number")}
@if(reserve.estimateHours().isPresent())
  (${formatCount(Math.round(reserve.estimateHours().get()), "hour")} at its peak rate)
@endif
