# A first packet was delivered after 4.6 s

**Found by** the model tester of the directory.

**Symptom.** The sender's daemon paused for 2 s, and the owner answered 2.6 s after that. The packet was delivered.

**Cause.** The wait in the TUN queue and the wait for the lookup each had a limit of 3 s.

**Fix.** A TUN device gives no arrival times, so the event loop supplies a lower bound: its previous wakeup, if it was stopped, woke up late or did not block.
Each packet expires 3 s after that time. Always counting from the previous wakeup was rejected, because it would halve the time that an idle router has for a lookup.

**Limit.** A stall without SIGCONT that ends before the loop's next deadline, at most 1.5 s away, looks like idle time.

**Tests.** `test_wait_for_a_paused_daemon_counts_towards_the_age_of_a_packet`, `EachBufferedPacketExpiresByItsOwnAge`.
