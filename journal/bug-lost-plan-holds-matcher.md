# After a forced recovery, a matcher could wait for ever for a plan that was lost

**Found by** `RecoveriesTest`, in seed 10 of its first run.

**How it showed.** All matchers stopped for a lost plan, as they should, and were started again. None loaded a checkpoint or said why, and no group had a live copy.

**Cause.** A matcher takes no plan that is older than one which its checkpoints name, unless they are from before the last leap. But a copy had gone back to its checkpoint, crossed the leap and been checkpointed before
the matcher heard the new plan. So a checkpoint from past the leap named a version that only the lost history had.

**Fix.** A checkpoint names its plan by position. No two histories share one, and the gaps say whether it was lost.

**Test.** `LostPlanTest`.

**Cost.** None. The version in an older checkpoint is read as a position, which it never exceeds, so it guards less until that is replaced.
