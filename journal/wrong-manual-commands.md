# Three instructions of the manual did not work

- **Found by** a model tester of the operator's tools.
- **Symptom:** `interface-cost` at one end left incoming traffic on the link. The first step of a removal was refused on a gateway with `health-check`.
  ventod(8) listed the flag `--interfaces`, which does not exist.
- **Cause:** the documents were wrong.
- **Fix:** they name both ends, `health-check`, and the positional arguments.
- **Tests:** none; the tester ran the corrected commands on real daemons.
