# A wide watch never begins on a slow uplink (open)

**Found by** a model testing the [fix for slow links](bug-slow-link.md). A JavaScript watch of 16,000 ids over 512 kbit/s said "the stream was silent for 8000 ms" at every try, in 2 of 2 runs. At 2 Mbit/s it began at once.

**Cause.** The upload of a request, or of a piece of 1 MB, must fit in the time that a stream may be silent. Unlike a batch, it never shrinks. Java has the same pieces, and was not run.

**Not tried.** Smaller pieces after a try that gets no answer, as for batches. There is no test yet.
