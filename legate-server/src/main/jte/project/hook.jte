@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@import dev.legate.server.webhook.proto.Delivery
@import dev.legate.server.webhook.proto.Webhook
@import java.time.Instant
@param Page page
@param Webhook hook
@param Slice<Delivery> deliveries
@template.project.layout(page = page, title = "Webhook", content = @`
  @if(!hook.getRevokedEditor().isEmpty())
    <p class="notice warning">This hook was deactivated, because ${hook.getRevokedEditor()} edited it while the revocation of their access had not reached ${page.site()}. Check its URL and secret before you activate it.</p>
  @endif
  @template.project.hookForm(page, hook)
  <section id="deliveries" class="card" data-live="${deliveries.getPageUrl(deliveries.number())}">
    <div class="card-header"><h2>Recent deliveries</h2></div>
    <ul class="item-list">
      @for(Delivery delivery : deliveries.items())
        !{int status = delivery.getStatusCode();}
        <li>
          <span class="badge ${delivery.getPending() ? "warning" : status / 100 == 2 ? "success" : "danger"}">${delivery.getPending() ? (delivery.getAttemptCount() > 0 ? "retrying" : "queued") : status / 100 == 2 ? "delivered" : "failed"}</span>
          <div class="grow">
            <strong>${delivery.getEvent()}</strong> ${delivery.getAction()} ${delivery.getRedelivery() ? "(redelivery)" : ""}
            <div class="muted small">
              <code>${delivery.getGuid()}</code> · @template.ui.time(Instant.ofEpochMilli(delivery.getCreatedAtMillis()))
              @if(delivery.getAttemptCount() > 0)
                · attempt ${delivery.getAttemptCount()}: ${status == 0 ? delivery.getError() : "status " + status} after ${delivery.getDurationMillis()} ms
              @endif
            </div>
          </div>
          !{String url = page.projectUrl() + "/settings/hooks/" + hook.getId() + "/deliveries/" + delivery.getId();}
          <a class="button small" href="${url}">Payload</a>
          @template.ui.form(page = page, action = url, content = @`
            <button class="button small">Redeliver</button>
          `)
        </li>
      @else
        <li class="muted">None yet.</li>
      @endfor
    </ul>
  </section>
  @template.ui.pager(deliveries)
`)
