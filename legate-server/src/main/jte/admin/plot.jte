@import dev.legate.server.web.admin.Plot
@param String title
@param String value
@param String peak
@param Plot plot
<figure class="accent">
  <figcaption><span class="caption">${title}</span><div class="metric">${value}</div></figcaption>
  <svg class="plot" viewBox="0 0 ${Plot.WIDTH} ${Plot.HEIGHT}" preserveAspectRatio="none" role="img" aria-label="${title} over time">
    <polygon points="0,${Plot.HEIGHT} ${plot.points()} ${Plot.WIDTH},${Plot.HEIGHT}"/>
    <polyline points="${plot.points()}"/>
  </svg>
  <div class="row muted small">@template.ui.time(plot.start()) <span class="push-right">peak ${peak}</span></div>
</figure>
