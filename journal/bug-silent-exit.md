# A thawed matcher exited with no message

**Found by** a model testing faults, once. It did not repeat.

**Cause.** Not known. A node ends by an exception, which it logs; by a full heap, which the JVM prints; or by a signal, of which it said nothing. The kernel sends HUP to a stopped process whose process group is orphaned, and
a TERM waits until the thaw, so a signal is the likely one.

**Fix.** A node logs that TERM, INT or HUP has ended it. Nothing can be said of KILL.

**Test.** By hand, on a frozen matcher that was sent HUP and thawed.

**Cost.** None.

## Two suspicions from reading, which need no change

- **A failed sync of a folder ends the node.** It does so on purpose, and names the folder: a second sync could succeed and save none of the names.
- **A log node that is outvoted just after a start marks its spare segments at position 0**, so that none of their frames is lent. No other node has vouched for any of its state by then, and retry keys have no running checksum, so a
  higher mark could spread the fork. It matters only if the same frame is damaged on both others, which is the known issue of [a frame that nobody has](bug-frame-damaged-on-all.md).
