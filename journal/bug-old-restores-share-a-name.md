# Clusters that an earlier release restored had the original's name

**Found by** a model reading the code.

**How it showed.** In a test of the rules: a cluster and two rehearsals that 8cd0e2e had restored got one name at the upgrade, so their nodes would take each other's links and folders.

**Cause.** That release did not note a restore beside the secret.

**Fix.** Its leap shows it. Forced recoveries of that time landed on a multiple of 2^40, and restores on the clock. So the name is worked out from the last such leap while the old rules
hold, and is stored when version 7 is taken up. Changing it only at that entry was the first idea, but nodes that had already learnt the old name would have stopped as strangers.

**Test.** `LeapsTest.clustersThatOlderRulesRestoredHaveNamesOfTheirOwnWhichTheUpgradeKeeps`.

**What is left.** A cluster that has already run under version 6, which was never released, keeps the name that its folders have.

**Cost.** Version 7 of the feed's rules.
