@import static dev.legate.server.git.ShellWords.quoteWord
@import dev.legate.server.web.page.Page
@param Page page
!{String branch = page.access().project().getDefaultBranch();}
!{String url = quoteWord(page.cloneUrl());}
@template.layout.project(page = page, title = "Code", tab = "code", width = "narrow", content = @`
  <h1>Push the first commit</h1>
  <p>The branch <span class="ref">${branch}</span> does not exist yet. An administrator of this project can push it, with an <a href="/settings/tokens">access token</a> as the password:</p>
  @template.ui.copyField("git push " + url + " " + quoteWord("HEAD:refs/heads/" + branch))
  <p>Then make this project the repository's origin, in place of any earlier one, and give your branch the same name:</p>
  @template.ui.copyField("git config remote.origin.url " + url + " && git remote set-branches --add origin '*' && git fetch origin && git branch -u " + quoteWord("origin/" + branch) + " && git branch -m " + quoteWord(branch))
  @template.ui.unreachable(page, page.primary(), "Pushing a protected branch")
`)
