# Four homes left a working IPv6 gateway

**Open and not traced.** A model's record check of 22 real daemons found it in one of five runs, on a host with a load average of up to 33.

**Symptom.** 36 s after the last fault, four homes changed their IPv6 gateway within 0.3 s. Their IPv4 sessions stayed, and the check reported no loss.

**What is known.** Ten more runs with that seed did not show it. The failing run kept no logs. That all four changed together suggests that the gateway withdrew `::/0`.

**Test.** None.
