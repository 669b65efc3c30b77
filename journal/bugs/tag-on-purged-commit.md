# One tag on a purged commit blocked all Git access to its project

**Found by** a tester (a model). A run of the history checker with short retention had shown the same message: six projects [could not be listed or cloned](../final-checker-runs.md#on-the-final-code) for up to 19 minutes.

**Symptom.** In a cut, one site purged a commit and the other tagged it. Every fetch and push then failed with "an administrator has purged the object", also the tag's deletion.

**Cause.** The listing of refs peels each tag with a reader that refuses purged objects. The API's lists of tags and refs and the Branches and Tags pages had the same fault.

**Fix.** Listings, which return only IDs, peel with the unrestricted reader. A fetch then withholds that tag like any ref with a purged object. The pages show the ref without its commit's details.

**Not fixed (read).** A ruleset's check of commits parses the tips of trusted refs with the restricted reader, and so do archives that expand `%(describe)`.

**Test.** `PurgedTagTest`, which failed before the fix.
