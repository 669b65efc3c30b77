# A project's audit log omitted its creation and grants after a cut

- **Found by:** An independent tester, which was a model.
- **Symptom:** A replica changed a setting in a cut, and the primary then created a project. After the cut, the primary's log of that
  project lacked its entries from the catalog.
- **Cause:** The backward scan of the catalog's log stopped at the first record that was older than the project, but the log is in order
  of arrival.
- **Fix:** The scan stops only at a record of the primary whose logical time precedes the project.
- **Test:** `AuditThroughCutTest.listsCreationOfProjectThatPrecedesOlderRecordOfReplica`.
