# Taking a store node toward its floor

**Problem.** In `market`, four store nodes took 3.9 cores before the surge, and their loops stood still for up to a second now and then.
