# The topology omits healthy nodes behind a loaded slow link

**Found by** a model tester of the operator's tools. Release 0.2.0 has it too.

**Symptom.** While one TCP flow filled a link of 256 kbit/s, 6 of 16 collections were incomplete, with as few as 4 of 50 nodes.

**Cause.** Reports have the lowest priority, and waited for longer than three fixed timeouts of 2 s.

**Fix.** The timeout grows with the cost of the path's slowest link, up to 20 s. In the same case 8 of 8 collections were complete, after 2 to 53 s.

**Cost.** A node behind such a link that never replies delays the result by up to a minute.

**Test.** `SlowCollection.WaitsForAReportBehindASlowLink` fails without the fix (simulated).
