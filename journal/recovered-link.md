# A link kept its loss for minutes after it had recovered

**Found by** the model tester of links. After 23 s of loss, a link stayed on standby for 4 to 7 min, and costly for 11 to 14.

**Cause.** The estimate held the many samples of a busy link. Once routes avoided the link, it got one more every 3.3 s, or 26 s on standby.

**Fix.** Each estimate tracks the probability of the current run without loss. An unlikely run causes two probes a second, and a conclusive one discards the earlier losses.

**Alternative.** Aging by elapsed time would also forget the loss of a link that is still bad, and return traffic to it.

**Cost.** A link with constant loss is probed slightly more often.

**Test.** `LinkCostTest.ReturnsWithinTwoMinutesOfTheEndOfTheLoss`.
