class LabError(Exception):
    """Bad input, or a run that the host could not carry. vento-lab exits with status 2."""
