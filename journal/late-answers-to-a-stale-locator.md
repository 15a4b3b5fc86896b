# A stable address stayed out over a path with a round trip above 3 s

| | |
|---|---|
| Found by | The simulated campaign, `move-restarts` seed 30200174 |
| Symptom | A flow lost every packet for over 40 s while its locator was routed, over 15 hops with a round trip of 4.7 s |
| Cause | A restarted sender had inherited a former locator of the owner. Each lookup failed after 3 s, and the next drew a new nonce, so every answer was refused. Only entries without a locator kept their nonce |
| Fix | Every lookup that follows a failed one keeps the nonce, for up to 30 s |
| Test | `ResolverTest.AnswerThatOutlastsItsLookupReplacesAnInheritedLocator` |
