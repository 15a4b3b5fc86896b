# Failing scenarios were outside `make test`

**Found by** a model's review of the checks' history.

**Symptom.** The tests passed while 8 committed scenarios and 13 seeds in the journal violated a promise.

**Cause.** Nothing ran `tests/campaign/open/`, only fixed seeds entered the list of regression seeds, and the campaign ran only the kind `mixed`.

**Fix.** `tools/run-campaign` runs all five kinds, with those seeds. `tests/campaign/` runs what still fails, false suspicions included, as expected failures.
