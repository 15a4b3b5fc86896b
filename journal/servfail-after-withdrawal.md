# SERVFAIL for an absent name after a withdrawal: open

**Found by** a model's review of the [fix for false NXDOMAIN answers](nxdomain-for-reachable-router.md).

**Symptom.** If a route was withdrawn just before the lookup, and a search takes over 0.3 s, an absent name gives `SERVFAIL`. A query after the end of that search gets `NXDOMAIN`.

**Cause.** A withdrawn route forwards for 4 s more, and no search can follow it. The conclusive search starts after 4.2 s, and the lookup ends after 4.5 s.

**Why it stays.** During those 4 s, a departed router and a reachable one behind a restarting daemon look the same, so an earlier `NXDOMAIN` can be a wrong answer.
DNS clients time out after 5 s. No schedule therefore serves a search of over 1 s, and a later deadline would break the 4.5 s within which `SERVFAIL` is promised. No change was attempted.

**Test.** `test_absent_name_is_unknown_after_a_withdrawal_although_a_search_is_slow` is expected to fail.
