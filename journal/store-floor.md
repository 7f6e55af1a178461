# Taking a store node toward its floor

**Problem.** In `market`, four store nodes took 3.9 cores before the surge, and their loops stood still for up to a second now and then.

**The stalls** were the table of recent removes, a linked hash map of 400,000 entries. It was rebuilt on the loop when it grew and at each ageing, and all copies of a shard did so within the same second.
Each time, asks were refused by the thousand, and fills fell from 8,000 a second to 300 for three seconds. In `ChurnBench` the longest piece of work on the loop fell from 180 ms to between 7 and 25.
