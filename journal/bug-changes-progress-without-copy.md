# A resting stream of changes repeated `progress` while groups had no copy

Found by a model testing known bugs. With both holders of six groups dead and nobody writing, `/v1/changes` repeated `progress` every 2 s. Nothing was missed, but the stream looked well.

**Cause.** The common mark leaves out groups that nobody offers, so that the others' changes go on. The repeat went by that mark too.

**Fix.** A repeat needs every group of the plan to be on offer at or past the position.

**Test.** `ChangeStreamTest.progressIsNotRepeatedWhileAGroupHasNoCopy`. **Cost.** A look at each group for each repeat; not measured.
