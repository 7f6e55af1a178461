# A usage error repeated the token

**Found by** a tester of the clients. `nearwatch --token SECRET status` printed "Unknown options: '--token', 'SECRET'", and a
job's errors often go to a log that more people can read than the token.

**Cause.** picocli quotes every word that it cannot place. The gateway's mask of tokens does not reach the commands.

**Fix.** `Main` hides the value of `--token`, or of a slip such as `--tokn`, in the parser's message. Quoting no values at
all was the other option, but "five is not an int" is the useful half of most such errors. A token that is typed with no
option before it cannot be told from any other word, and is still quoted.

**Test.** `MainTest.aMistakeRepeatsNoToken`. Five of its first seven cases failed before. A tester of the fix found
three more, now mended: a carriage return after the token, and `Bearer` before it, in the same word or its own. **Cost.** None.
