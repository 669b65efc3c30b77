@import static dev.legate.server.web.page.Formats.formatSentence
@import dev.legate.server.http.HttpError
@import dev.legate.server.web.page.Page
@import io.javalin.http.HttpStatus
@param Page page
@param HttpError error
@param String traceId
!{String title = HttpStatus.forStatus(error.status()).getMessage();}
@template.layout.document(page = page, title = title, width = "narrow", content = @`
  <p class="caption">Error ${error.status()}</p>
  <h1>${title}</h1>
  <p class="preformatted">${formatSentence(error.getMessage())}</p>
  @if(error.status() >= 500)
    <p class="muted small">Request ID: <code>${traceId}</code></p>
  @endif
  !{boolean isSignIn = (page.path() + "/").startsWith("/login/");}
  @if(isSignIn)
    @template.account.outageNotice(page)
  @endif
  <div><a class="button" href="${isSignIn ? "/login" : "/"}">${isSignIn ? "Sign in again" : "Go to the dashboard"}</a></div>
`)
