"""Marks the tests of docs/known-issues.md. Only the issue itself counts as the expected failure."""

from contextlib import contextmanager

import pytest


class KnownIssueError(Exception):
    """An assertion failed inside expect_known_issue."""


def mark_known_issue(reason, is_intermittent=False):
    """Returns a mark that expects KnownIssueError. A pass fails the test, unless is_intermittent is true."""
    return pytest.mark.xfail(reason=reason, raises=KnownIssueError, strict=not is_intermittent)


@contextmanager
def expect_known_issue():
    """Encloses the assertions that the issue breaks. A failure outside it fails the test."""
    try:
        yield
    except AssertionError as error:
        raise KnownIssueError(str(error)) from error
