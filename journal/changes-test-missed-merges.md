# A test waited for a merge that had already happened

**Found by** a run of CI on crowded cores, in which `ChangesIT` waited three minutes for a merge.

**Cause.** The test was wrong. The planner had made eight merges during its faults. But it looked only afterwards, in the last 64 events, and the last drain's moves had pushed them out. Its load only grows, so no more came.

**Fix.** It reads the planners' counts of splits and merges, which rise only once a step is in the feed. It still demands one of each while changes are followed. Its load, faults and limits are as they were.
