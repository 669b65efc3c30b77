@import dev.legate.core.proto.Account
@import dev.legate.server.web.account.EmailPages
@import dev.legate.server.web.page.Page
@import java.util.List
@param Page page
@param Account user
@param List<String> sites
!{String homeSite = EmailPages.getHomeSite(user, sites);}
@template.account.layout(page = page, title = "Email", content = @`
  @template.ui.form(page = page, action = "/settings/email", layout = "card card-body stack", requiredSite = page.primary(), content = @`
    @template.ui.originals(EmailPages.toFormValues(user, sites))
    @if(user.getEmail().isEmpty())
      <p>Your account has no address. Ask an administrator to add one.</p>
    @else
      <p>Your address is <strong>${user.getEmail()}</strong>. An administrator can change it.</p>
    @endif
    <label class="check"><input type="checkbox" name="enabled" checked="${!user.getEmailDisabled()}"> Send me a message when a review needs my attention</label>
    <label class="field">Home site
      <select name="home_site">
        @for(String site : sites)
          <option selected="${site.equals(homeSite)}">${site}</option>
        @endfor
      </select>
      <span class="muted small">This site sends your messages, if it has a mail server, and their links lead to it.</span>
    </label>
    <div><button class="button primary">Save</button></div>
  `)
`)
