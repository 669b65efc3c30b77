# GraphQL's `createRepository` created the project and answered `ALREADY_EXISTS`

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** It happened if the query selected `isEmpty` or `defaultBranchRef`, at a node that did not serve the new project.
- **Cause:** Such a field made the node forward the whole request, although it had run the mutation.
- **Fix:** A request is never forwarded after a mutation, and those two fields of a new project need no read.
- **Test:** `RelayedProjectTest.graphQlCreatesAProjectOnce`, seen to fail.
- **Limit:** At such a node, another field that reads the new project has an error of its own.
