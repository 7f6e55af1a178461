# A command gave up before it had tried the sound gateway

**Found by** a model reading the command line.

**How it showed.** With three gateways of which two were silent, a command failed if it began with those two.

**Cause.** A silent gateway takes 10 s, and the default patience was 15 s.

**Fix.** The default grows by 10 s for each gateway past the second. The libraries' minute, which gets past five silent gateways, is unchanged.

**Test.** `ConnectionTest`, which checks the figure only.

**Cost.** With many gateways, a command takes longer to report a cluster that is down.
