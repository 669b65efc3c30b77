# An open review follows the server

## The problem

An open review polled its merge box every 10 s, and showed neither a new comment nor a notice of one. Testers, which were models, also found
pages that lost text or said something false. Sixteen browser tests were written first, and each failed.

## How a page learns of a change

Only the chosen option was built; the others were rejected by reasoning.

| Option | Outcome |
|---|---|
| Fetch the page every second | 21 to 69 ms and 63 to 390 KB for each tab and second, in the measurement below. |
| Server-sent events, or a long poll | The lowest delay. But each tab would hold one of its user's few unpaced requests, one of the browser's six HTTP/1.1 connections, and a proxied connection through every drain. |
| Poll the project's log position | Cheap, but in a busy project every push would make every tab fetch its page. |
| Poll a token of the review | Chosen. It hashes the review's position in `ReviewFeed`, the latest statuses of its head and its queued commit, and the user's draft. |

A hidden tab does not poll. A diff then asks for a hash of each file's threads, and fetches only the loaded files whose hash differs.

The time from a comment's acknowledgement until it was in the page, for 12 comments at random moments. Three nodes a site and Chromium shared four cores of a
machine with a load average above 100. Requests are medians of 41, timed in the browser.

| Inline comments | Tab | Median | Slowest | Token request | Page request |
|---|---|---|---|---|---|
| 0 to 24 | Conversation | 0.45 s | 1.10 s | 4.9 ms | 23 ms, 63 KB |
| 0 to 24 | Files | 0.67 s | 0.89 s | 6.4 ms | 21 ms, 84 KB |
| Over 500 | Conversation | 0.80 s | 1.16 s | 9.2 ms | 69 ms, 390 KB |
| Over 500 | Files | 0.50 s | 1.11 s | 5.6 ms | 36 ms, 309 KB |

Each visible tab costs one request and one line of the request log a second. That was not measured with thousands of tabs.

## How a page changes

Replacing a part and restoring its text from the session's storage, as after a form, loses the caret, the undo history and an input method's
composition. `patch.js` instead edits the tree in place, and never touches or moves a form that has text or the focus. Such a form also keeps its
hidden fields, so an edit still conflicts with a newer version, and "resolve" still covers only the comments from before the typing began.

The diff, the vote form and the merge form never move to a new revision. A button elsewhere acts on what the page shows at the click, which can
be a moment old: a reply that appears just before a click on **Resolve** is resolved with it.

## The other faults

| Fault | Cause | Fix |
|---|---|---|
| A typed reply was lost with its thread | The text was still stored, but no page had its form. | The page asks which targets are gone, and shows a form for each. Edits of deleted comments and drafts had the same fault. |
| A comment on an unchanged left line vanished | The server shows it on the right, and the script refreshed only the left. | Every accepted form refreshes the file's threads. |
| `v` marked a file that was off screen | It used the cursor's file, or the first. | It uses a file on screen. `x` had the same fault. |
| A rebase ignored a typed title | A rebase has no commit for it. | The form is refused and keeps the text. The API ignores it, as GitHub's does. |
| The timeline blamed a user for the server's cancellation | The server cancels in the requester's name. | An event with a reason is Legate's. |
| A failed queue run looked green | Only the head's statuses were listed. | The queued commit's statuses come first, and a failure stays until the next request or revision. |
| Deleting a branch closed an unseen review | The page sent only the commit. | It sends the reviews that it listed, and the branch's owner compares them in the deletion's command. |
| The banner at the primary; a pending release; advice to retire a site | Wrong or missing text | Corrected |

## Mistakes

- The first test of the advice to retire a site could not fail: it opened a review of the disconnected site, which gets another message. A screenshot showed that.
- Tests of stale pages first blocked the token with Playwright's `route`. A check that was in flight then made the closing of the browser fail, in one
  run of the whole suite. They now replace `fetch`.
