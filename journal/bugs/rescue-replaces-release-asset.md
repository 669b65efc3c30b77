# A published release served the lost primary's build of another commit

**Found by** a tester, a model.

**Symptom.** The primary published `v1.0` with `app.zip` and was lost. The team released `v1.0` again from another commit. After the rejoin,
`app.zip` was the lost build. A release whose tag was not replayed could also become the latest.

**Cause.** The rescue saved the tag as a rescue ref, but applied its release and assets. Of concurrent releases and assets, the older one wins.

**Fix.** The orphan names the object of its tag at the time of the write. `ReleaseRescue` publishes a release only if the tag has that object here
and no published release. It otherwise keeps a draft with the assets, and lists it. A change of another release's assets is listed if the tag differs or the name is taken.

The first version of this fix made a draft of a release that was rescued twice, as another tester (a model) found: the release keeps its stamp, but its tag has the time of the
first rescue. A replayed tag now counts from its original time.

**Cost.** A second rescue by rows still makes such a draft. The draft keeps `gh release create` from making a first release of that tag until a writer publishes or deletes it.

**Tests.** `ReviewRescueTest.releaseOfATagThatWasReleasedAgainIsADraftWithItsAsset` and the five after it.
