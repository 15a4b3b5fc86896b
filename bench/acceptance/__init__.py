"""Seeded acceptance cases that run on real daemons or in the simulator. See docs/acceptance.md."""
