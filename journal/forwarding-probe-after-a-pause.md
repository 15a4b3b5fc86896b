# One late forwarding probe after a pause withdrew the default routes

**Found by** a model's review of the ways in which a gateway can withdraw `::/0` alone. Version 0.2.0 has the bug too.

**Symptom.** A gateway whose daemon had not run for 3.5 s reported `no_forwarding` if the kernel had not forwarded the next probe when the daemon read its counter,
as when a busy kernel defers its packet processing. Such a gateway refuses its sessions for good, so its clients' connections end.

**Cause.** The probe's timeout of 4.5 s included the pause. That of the health check already excluded it.

**Fix.** The timeout grows by the time for which a probe is overdue.

**Test.** `test_late_forwarding_probe_after_a_pause_keeps_the_announcements` fails without the fix. It drops the first probes, because it cannot make the kernel defer them.
