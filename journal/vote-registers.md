# Votes, labels and reviewers are multi-value registers

## The problem

A vote had two write paths. While connected, it was forwarded to the review's owner and became part of the review's next version. In a cut,
the pages and the CLI *queued* it as a local record, and GitHub's API refused it. A model that gave each bug file one cause attributed 18 of
291 to the seam between the two. They were of three kinds:

| Kind | Examples |
|---|---|
| Two orders for one user's votes: the owner's arrival order, and the clocks | [fast-clock-drops-veto](bugs/fast-clock-drops-veto.md), [queued-vote-replaces-later-vote](bugs/queued-vote-replaces-later-vote.md), [dismissal-revives-queued-approval](bugs/dismissal-revives-queued-approval.md) |
| A forward without an answer, after which two sites publish one draft | [republished-draft-sends-two-events](bugs/republished-draft-sends-two-events.md), [duplicate-removal-detaches-reply](bugs/duplicate-removal-detaches-reply.md) |
| The draft is removed by a second write | [repeated-publish-deletes-drafts](bugs/repeated-publish-deletes-drafts.md), [repeated-vote-stays-draft](bugs/repeated-vote-stays-draft.md) |

The lease had also stopped buying anything. A protected merge already collects the records of every site, because statuses and queued votes
need no lease.

## Options

Only the chosen design was built. The others were rejected by reasoning, against the bugs above.

| Option | Outcome |
|---|---|
| Always forward, and refuse in a cut | Simple, but 2,200 engineers cannot review the primary's work for hours, and the unanswered forward remains. |
| Always local, and the greatest hybrid logical time wins | One path. But a clock still decides between a user's approval and veto at two sites, and a fast one lets the approval win. |
| Always local, and compare the records' version vectors | Wrong with overtaking. A record that was applied early is not in the version vector, so a vote that has seen it would count as concurrent with it. |
| Always local, and a write names the values that it replaces | Chosen. It needs only that a record follows those that its command read, which overtaking already ensures. |

## Decisions inside the design

**One row for all registers of a review.** Every push reads its reviews. A table for each kind would add three range reads to each; one row
adds one point read. The row is sorted by stamp, so all sites hold the same bytes. A removed label or reviewer keeps its value, because the
owner's version may still list it; hence the limit of 2,000 values.

**The owner's version still lists votes, labels and reviewers.** Webhooks render a review from its record, and a merged review must keep the
votes of its merge. Readers take the registers over that copy. Keeping the copy out would have needed no values for removals, but
`opened` events would have lost their labels.

**A dismissal is a value that replaces nothing.** The first idea was to remove the dismissed vote. Then dismissing a veto makes a concurrent
approval count, which is dismissal-revives-queued-approval again: the user may have cast the veto later. The veto therefore stays in the
register, where it keeps hiding the approval, until the user votes again.

**A vote also writes its user's reviewer register.** "Has voted since the last request" was a flag that the owner set. It is now the
question whether the vote had seen the request, which the register answers.

**A veto waits for the target's owner.** Without the forward, a merge to an unprotected branch could follow an acknowledged veto and miss it.
The answer now waits for one round trip, which the forward also took. An approval waits for nothing. If the link turns out to be down, the veto is
acknowledged as in a cut; 504 would have invited a repeat of a vote that is published.

**The draft is emptied in the record that publishes it.** That was impossible while the record could be another site's. It removes the draft
keys, the unconfirmed drafts and the deletion of duplicates.

**A vote names its revision by the stamp of its record,** besides the number. The record's hash would do as well, but a revision cannot hold the
hash of the record that contains it, and the log is trimmed.

## Old data

Sites must hold equal rows whether they applied a record of format 5 before or after their upgrade, so such records are applied as before, and no
row is rewritten. `LegacyVotes` computes the one vote that format 5 would count, and that is one more concurrent value of the register. A new vote lists
the old votes that it saw. An old veto that is still in a backlog thus wins against an approval from after the upgrade.

Format 4 queued votes in drafts. `QueuedVoteMigration` publishes them after the start and then ends. It writes them as format 5 did, with an
unknown time. Writing them to the register would have been shorter, but such an approval would then count after a veto that format 4 had dismissed.

## What the checks found

The simulator's first run failed at seed 23: overtaking changed a push's result. Two votes of one user had arrived in one early delivery. The
owner examined the first when the second had already replaced it, and told the voter that their votes differed. Format 5 had the same code.
The owner now skips a vote that is no longer live.

The stored data sets have no votes, so the upgrade was run once, outside the suite, from the last releases of formats 4 and 5. Each had a stored veto, and a
queued veto with a comment and a queued approval behind a cut. After the upgrade both sites counted all three once, a later draft comment
stayed private, new votes replaced the old ones, and `legate site verify` found the sites equal. No automated test covers `QueuedVoteMigration`'s
reading of the catalog's index; `LegacyVotesTest` covers the conversion itself.

The history checker now casts opposite votes at random sites, and a veto before some merges. Its first run had 58 such votes and no violation.

## Costs

- A user who requests changes at one site and approves at another before the first arrives must approve again. They are told.
- A rescued veto of a retired site is concurrent with the user's later approval at the primary, so it wins. Format 5 compared clocks.
- A draft that format 5 forwarded without an answer can be duplicated, if its user publishes it again after the upgrade and before the link returns.
