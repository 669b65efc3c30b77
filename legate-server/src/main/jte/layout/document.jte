@import dev.legate.server.web.page.Page
@import gg.jte.Content
@import java.util.List
@param Page page
@param String title
@param String width = null
@param Content header = null
@param Content content
<!DOCTYPE html>
<html lang="en" data-theme="${page.theme()}">
<head>
  <meta charset="utf-8">
  <meta name="viewport" content="width=device-width, initial-scale=1">
  <title>${title} · Legate</title>
  <link rel="icon" href="${page.getAssetUrl("logo.svg")}">
  @for(String name : List.of("base", "components", "code", "review"))
    <link rel="stylesheet" href="${page.getAssetUrl("css/" + name + ".css")}">
  @endfor
  <script type="module" src="${page.getAssetUrl("js/main.js")}"></script>
</head>
<body data-user="${page.isSignedIn() ? page.user().login() : null}" data-csrf-token="${page.csrfToken()}">
  @template.layout.icons()
  <header>
    <a class="skip-link" href="#content">Skip to content</a>
    @template.layout.masthead(page)
    @if(page.isSignedIn())
      @template.layout.banner(page)
      <p id="outdated-banner" class="banner warning" role="status" hidden>This page could not be updated, so what it shows may be out of date.</p>
    @endif
    ${header}
  </header>
  <main id="content" class="stack ${width}">
    ${content}
  </main>
  @if(page.isSignedIn())
    @template.layout.shortcuts()
  @endif
</body>
</html>
