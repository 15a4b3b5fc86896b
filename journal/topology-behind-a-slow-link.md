# The topology omits healthy nodes behind a loaded slow link

**Found by** a model tester of the operator's tools. Release 0.2.0 has it too.

**Symptom.** While one TCP flow filled a link of 256 kbit/s, 6 of 16 collections were incomplete, with as few as 4 of 50 nodes.

**Cause.** Reports have the lowest priority, and waited for longer than three fixed timeouts of 2 s.

**Fix.** The timeout grows with the cost of the path's slowest link, up to 20 s. In the same case 8 of 8 collections were complete, after 2 to 53 s.

**Cost.** A node that never replies, such as a daemon that has just restarted, delays the result if its path has a high cost: a model tester measured 80 s instead of 8 s behind an `interface-cost` of 2,000.

**Test.** `SlowCollection.WaitsForAReportBehindASlowLink` fails without the fix (simulated).
