# The checker missed a renumbering that a quick return followed

**Found by** the **simulated** `radio` seed 61000052.

**Symptom.** The checker reported that a detour still connected a group 60 s after its split.

**Cause.** All 160 running holders had renumbered out of the group. A merge and a division took many back under new slots before their old locators were removed.
The checker required a moment without any locator in the group.

**Fix.** A holder is also renumbered if it has preferred a locator outside the group, has not preferred a former one again, and has removed all that it had in the group then.
A move within a part, an abandoned move and an old locator that stays are still violations. The unchanged replay passes.

**Tests.** `DetourWithDrainingLocatorTest` (one pass, two violations) and `DetourTest.FailsIfTheSmallerPartMovesWithinTheGroup`.
