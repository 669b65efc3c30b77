# Commands and patches that work as they are

## The command after a refused push

A push tells the server the destination and the commit, but not the local branch, the remote's name or what is checked out.

| Command | Fault |
|---|---|
| `git push origin HEAD:bangalore/x` | Pushes another commit unless the refused branch is checked out. |
| `git branch -m x bangalore/x && git push -u origin bangalore/x` | Pushes another commit after `git push origin HEAD:x` with a stale local `x`. Fails on a detached HEAD. `origin` can be another server. |
| `git push URL COMMIT:refs/heads/bangalore/x` | Always the right commit, but `pull`, `status` and `--force-with-lease` then fail. |
| Rename only if `x` is at the commit, else push by ID; look the remote up | Over 300 characters, and needs a POSIX shell. Nobody could tell what it would do. |
| `git switch -c bangalore/x COMMIT && git push -u origin bangalore/x` | Short and always the right commit, but it changes the checkout and leaves `x` behind. |
| The rename, with `-o expect=COMMIT` | The server refuses another commit. It fails if the local branch or the remote has another name. |

We print the last, and below it the third for the cases in which it fails. `PrintedCommandTest` runs both.

## CRLF in a mailbox

`git am` strips carriage returns unless it gets `--keep-cr`, so a new CRLF file silently changes. Quoted-printable mail would keep
them, but `git apply` on such a mailbox would write `=0D`, and it would skip a base64 mail. A binary patch is right with both
commands. Its cost is that nobody can read it, and that it needs the exact old file or `git am -3`.
