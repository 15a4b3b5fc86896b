# A relay that began to announce sent a flow without translation

**Found by** a model tester.

**Symptom.** A relay began to announce a fixed prefix to which it forwarded a UDP flow. For up to 0.5 s, the upstream saw the client's stable address.

**Cause.** The relay had tracked the flow, as unanswered, before it had a translation chain. The kernel runs a new chain for such a connection, but does not translate a
confirmed one. The rule still set the mark of a translation, so the check for stale translations passed the packets until it had removed the connection.

**Fix.** The translation chain skips confirmed connections. The packets are dropped for that time, like those of any other untranslated flow.

**Test.** `test_relay_that_begins_to_announce_sends_no_untranslated_packet`.
