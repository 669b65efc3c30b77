@import dev.legate.server.web.page.Page
@import dev.legate.server.web.project.WebhookPages
@import dev.legate.server.webhook.HookSecrets
@import dev.legate.server.webhook.WebhookService
@import dev.legate.server.webhook.proto.Webhook
@import java.util.stream.Stream
@param Page page
@param Webhook hook
!{boolean exists = hook.getId() != 0;}
!{String url = page.projectUrl() + "/settings/hooks" + (exists ? "/" + hook.getId() : "");}
@template.ui.form(page = page, action = url, layout = "card card-body stack", content = @`
  <h2>${exists ? "Settings" : "New webhook"}</h2>
  @template.ui.originals(WebhookPages.toFormValues(hook))
  <label class="field">Payload URL <input type="url" name="url" value="${hook.getUrl()}" required></label>
  <div class="tiles">
    <label class="field">Secret <input type="password" name="secret" autocomplete="new-password" placeholder="${HookSecrets.hasSecret(hook) ? "Unchanged" : "None"}"></label>
    <label class="field">Content type
      <select name="form_encoded">
        <option value="false">application/json</option>
        <option value="true" selected="${hook.getFormEncoded()}">application/x-www-form-urlencoded</option>
      </select>
    </label>
  </div>
  <fieldset class="tiles choices">
    <legend class="field">Events</legend>
    @for(String event : Stream.concat(WebhookService.EVENT_NAMES.stream(), hook.getEventsList().stream()).distinct().toList())
      <label class="choice"><input type="checkbox" name="event" value="${event}" checked="${hook.getEventsList().contains(event)}"><code>${event}</code></label>
    @endfor
  </fieldset>
  <div class="row">
    <button class="button primary">${exists ? "Save webhook" : "Add webhook"}</button>
    <label class="choice"><input type="checkbox" name="active" checked="${hook.getActive()}">Active</label>
    @template.ui.unsaved()
    @if(exists)
      <button class="button push-right" formaction="${url}/ping" data-requires-saved>Send a ping</button>
      <button class="button danger" formaction="${url}/delete" data-confirm="Delete this webhook?">Delete webhook</button>
    @endif
  </div>
`)
