# Concurrent edits of settings

## Problem

A tester, a model, saved a project's members at two sites within one replication delay. Both saves succeeded, and a removed member had
write access again. [A form's fingerprints](bugs/form-replaces-unseen-change.md) were compared with the local site's copy, which lacked the
other change. Only the form of a protection rule sent its expectation to the primary.

## Design

A catalog command carries its targets as the user's site had them. After the handler has run, the primary compares three versions of
each field: expected, stored and new. It refuses if the command changes a field whose stored value is not the expected one
(`ConcurrentEdits`). The comparison walks the message's fields, so a new setting is covered without code.

Protection rules, lease defaults and a review's title, description and target are compared in the same way, each at its owner.

## Options

| Option | Result |
|---|---|
| An `expected` field for each setting | Each new setting can forget it. |
| One version for each entity | It refuses edits of different fields, and any edit after the system's own, such as a user's first home site. |
| Compare only forms | A script that reads and writes at a replica undoes a removal just as a form does. So a replica adds the expectation to every user's command. |
| Also compare API writes at the primary | There a write follows every acknowledged one, as on GitHub. The server cannot know what the caller read, so nothing is gained. |
| Compare revocations too | The removal of a member whom another site has just promoted would be refused, and leave more access. A revocation replaces any value. |

The first version refused the deletion of a protection rule that the replica had not received. The history checker's source showed a
client that adds a rule at one site and deletes it at another. Such a caller has seen the rule, so that deletion has no expectation.

Joining a team also joins its organization, which undid a concurrent removal from the organization. That command has both targets.

## Cost

A client that changes one field at the primary, and again at a replica within one replication delay, gets 409 and must repeat the request.

## Not compared

An author's two edits of one comment, grants and pins of leases, and a webhook between its form's check and its write at one site.

## Tests

`ConcurrentEditTest`. It was written with the fix. Its five cases of catalog and protection conflicts were then seen to fail without it.
