# `--without` on both survivors started two logs

**Found by** a model testing the operator's tools.

**How it showed.** Two survivors with equal logs both led, and gave out the same positions.

**Cause.** A node refused only for a strictly longer log, and did not know that the other had the order too.

**Fix.** An answer at the gate says whether its node has an order. Of equal logs with an order each, only the first by name goes on.

**Test.** `StartGateTest.ofTwoSurvivorsWithTheSameLogAndAnOrderEachOnlyOneGoesOn`.

**What is left.** A node that is named as gone, runs on and cannot be reached looks just like one that is gone. The two logs' positions are then
apart, and the old one stops taking writes once a node that has seen the new one reports to it.

**Cost.** `log-members` 3. The other node waits until it is started without the option.
