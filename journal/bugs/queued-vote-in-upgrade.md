# A queued approval and a veto of format 4 had the wrong order

**Found by.** Independent testers, models.

**How it showed.** The replica was upgraded first, and a user queued an approval there. He then requested changes at the
primary, which still ran format 4. After its upgrade the approval counted, and the review merged. Conversely, an
approval that format 4 had queued was listed as its user's latest vote, although that user's veto still blocked. So
was a forwarded approval that spent a cut in the network while its user queued a veto.

**Cause.** A vote of format 4 has no `LatestVote`, so every queued vote with a known time replaced it. The list took a
vote's state from its summary alone.

**Fix.** A queued vote replaces a vote of an earlier format only if it is later than that vote's summary. This is
decided when the review is read, because the sites may have applied the old record under different formats. A vote that
is listed after the one that counts has the state `DISMISSED`.

An approval that format 4 queued still never replaces a veto. Format 4 stored no time for it, so it may be the earlier
of the two. Its user is added to the attention set, and must vote again.

**Cost.** One field in a vote.

**Test.** `QueuedVotesTest.keepsLaterVetoOfEarlierFormat`, `replacesEarlierVetoOfEarlierFormat` and
`earlierVoteThatIsListedLastIsDismissed`.
