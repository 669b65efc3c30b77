@import dev.legate.server.web.page.Page
@import dev.legate.server.webhook.proto.Delivery
@param Page page
@param int hookId
@param Delivery delivery
@param String payload
@template.project.layout(page = page, title = "Webhook delivery", content = @`
  <section class="card">
    <div class="card-header">
      <h2 class="grow">${delivery.getEvent()} ${delivery.getAction()}</h2>
      <code class="muted">${delivery.getGuid()}</code>
      <a class="button small" href="${page.projectUrl()}/settings/hooks/${hookId}">All deliveries</a>
    </div>
    <pre class="card-body preformatted">${payload}</pre>
  </section>
`)
