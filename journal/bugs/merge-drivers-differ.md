# Merges differed from those of current Git, and ignored custom drivers

- **Found by:** The developers, which were models. Another model found that `MergeComparisonTest` had been cut from 600 seeds to 500,
  which hid the failure of seed 541 with Git 2.56.
- **Symptom:** 11 of 24,000 random merges, mostly under `merge=union`, differed from Git 2.56. A file with a driver such as
  `merge=ours` was merged as text.
- **Cause:** From 2.54 on, Git compares a shifted edit again, and the server had only the earlier diff. `FileMerger` ignored unknown drivers.
- **Fix:** `DiffVariant` selects either diff. A merge runs with the newer one, and again with the older one if the second comparison
  changed an edit. It is refused unless both give the same tree. A file with a custom driver conflicts if both sides changed it.
- **Test:** `MergeComparisonTest`, again with 600 seeds, requires exactly the installed Git's result from that Git's variant, and a
  refusal where the variants differ. With 6,000 seeds and Git 2.56.0 it found no difference in 24,000 merges.
  `TreeMergerTest.fileWithACustomDriverConflicts`.
- **Cost:** Those merges must be done with Git. A few merges run twice, and the limit of 512 edits also applies to the second comparison.
