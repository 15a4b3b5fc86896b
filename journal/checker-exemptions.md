# Two exemptions of the checker were wider than their reasons

**Found by** a model's review of the checks' history.

| Exemption | What it could hide | Now |
|---|---|---|
| A link counted as filled within one packet per second of its rate | Outages of up to 30 s, instead of 3 or 12 s, on a 64 kbit/s link at 98% | Only at its rate. `LinkLoadTest.LinkIsFilledOnlyAtItsRate` |
| Every packet that was lost on the way to an undetected clone counted as late | Any other cause of loss, and a clone whose original is in another component | Only a packet whose tunnel route leads to the original |
