@import dev.legate.server.web.page.Page
@import dev.legate.server.webhook.proto.Webhook
@import java.util.Map
@param Page page
@param Map<Webhook, Boolean> failingByHook
@template.project.layout(page = page, title = "Webhooks", content = @`
  <p class="muted">These hooks belong to ${page.site()}. They fire when this site applies a change, so they keep working while a link is down. Other sites have their own.</p>
  <ul class="card item-list">
    @for(Webhook hook : failingByHook.keySet())
      <li>
        <div class="grow">
          <a class="title-link" href="${page.projectUrl()}/settings/hooks/${hook.getId()}">${hook.getUrl()}</a>
          <div class="muted small">${String.join(", ", hook.getEventsList())}</div>
        </div>
        @if(failingByHook.get(hook))
          <span class="badge danger" title="The last attempt to deliver failed.">failing</span>
        @endif
        <span class="badge ${hook.getActive() ? "success" : "neutral"}">${hook.getActive() ? "active" : "inactive"}</span>
      </li>
    @else
      <li class="muted">No webhooks at this site.</li>
    @endfor
  </ul>
  @template.project.hookForm(page, Webhook.newBuilder().setActive(true).addEvents("push").addEvents("pull_request").build())
`)
