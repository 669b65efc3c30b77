# A node that was paused serves a project's former settings (open)

**Found by** a tester (a model), on real processes.

**Symptom.** One node is paused while another acknowledges a new default branch. Just after it resumes, Git's `HEAD` and the list of commits there can
still name the former branch.

**Likely cause.** A catalog write waits 500 ms for each node, and is then acknowledged anyway. Most routes take the settings from the node's own copy
without a linearizable read.

**Fix.** No fix tried.

**Test.** None. It is a race.
