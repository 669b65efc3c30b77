# Bounded pages, and forms that change only what was changed

## Comment lists

Every list parsed all the bodies of a review, so one view of 750 comments of 60,000 characters exhausted a node's heap.

| Option | Outcome |
|---|---|
| Scan the rows and drop each body | Memory is bounded, but a view still reads up to 640 MB. |
| Add an index of headers | Existing data lacks it, so it needs a migration. |
| Move the bodies to their own table | Chosen. An old row keeps its body, which the scan drops. |

The cost is that two sites can store one comment in different bytes if they applied it on different sides of an upgrade.

Pages are cut by estimated size, from the newest end, so the default page is full and shows what a user just wrote. After a
form, the browser asks for its region by ID, because a reply can move a thread across a page boundary.

One node per site, default heap, on a shared 32-core machine with a load of about 10:

| Review | Conversation | Three single views | Slowest of 20 at once |
|---|---|---|---|
| 5,070 short comments | 471 KB | 70 to 80 ms | 660 ms |
| 7,808 comments of 60,000 characters | 768 KB | 110 to 160 ms | 400 ms |

## Markdown

A limit on the output was the first guess, and is not enough. Rewriting relative links copies a shared definition for each use
before anything is written, and a sparse table creates its cells in the parser. commonmark-java cannot be interrupted, so a
timeout on another thread would leave the work running. `RenderBudget` therefore joins the parser as an extension.

Of 42 repeated patterns of 1 MiB, only `![[]()` reached the 3 s timeout; the others took under 0.9 s. That trial also showed that
brackets and line breaks become nodes without passing any extension (445 MB allocated for `[`), so they are counted beforehand.

## Forms

A version number for a whole form would refuse a new title because someone edited the description. Each field instead carries a
fingerprint of the value that the page showed. The comparison runs in the web layer, before the command. Two edits of one field,
or of one protection rule, within a replication delay therefore still end with the later one.

## An unanswered vote

The request ID of a published draft was a hash of the batch, so any change of the summary published its comments again. The
state machine now remembers each draft's ID with a hash of its text. One case remained: the vote has reached the owner, the link
is down, and the user publishes the same comments locally without a vote. Merging such duplicates after healing would have to
merge their threads too. The draft is instead marked unconfirmed, and its comments wait for the owner. [Vote registers](vote-registers.md) later removed all of this.

## Open pages

Rendering a whole page again at each poll would repeat its diff, and would need to preserve text, focus and expanded context.
Controls instead name the site that they need, and small parts name their own URL. The merge form's expected head is never
updated, because the button would then merge a revision that the user has not seen. [Live reviews](live-reviews.md) later added the conversation.
