# Four small faults in a single server's start

**Found by** a tester of the single server, as leads with no script.

| How it showed | Cause | Fix |
|---|---|---|
| With no byte free it could not start, and so could not trim | Each start wrote `description.json` anew | It is written only if it has changed |
| `sockets` stayed open to a group, whose members then needed no token | That folder was treated like the data, which an operator may open | Each start closes it |
| An empty `operate.tokens` stopped the start | `up` needed that token to ask for the status | Without one it waits for `/readyz` |
| The Dockerfile took a half-made key folder for whole | It only looked for the folder | The keys are made under another name, and then renamed |

**Cost.** With no operator's token, `ready` says only that the gateway serves.

**Test.** The end of `SingleServerIT.withKeysItWantsATokenAndABackupNeedsOnlyTheFolder` has the first three. The Dockerfile has none.
