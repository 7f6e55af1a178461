# The live page said "live" while it was held up, after the clock was set back

**Found by** a model testing the page, as a lead from reading. The test then showed it in Chromium.

**Cause.** The page kept the latest time at which its list was proven current, by the wall clock. After the clock went back an hour, that time lay ahead for an hour, and the list never looked old.

**Fix.** Each proof replaces the last, and a proof from the future counts as old. The wall clock stays, since a browser's steady clock may stop while the machine sleeps.

**Test.** "says that it is held up though the clock has been set back" in `page-faults.test.js`, which failed first.

**Cost.** The page says "held up" for up to a second after such a change.

**What that left.** A model testing the clients saw that a clock set back by 15 s passes the last proof again, so a held-up page said "live" for 7 s. A proof now has the
time of both clocks, and is old if either says so. The test is "says that it is held up though the clock shows no time passing".
