"""One exception for each status of the C interface."""


class Error(Exception):
    """A call failed, and did so in the same way on every rank."""

    status: int


class Invalid(Error, ValueError):
    """A wrong name, type or shape, an overlap, ranks that disagree, or bad settings."""

    status = 1


class NotCommitted(Error):
    """No such checkpoint was committed."""

    status = 2


class Expired(Error):
    """The checkpoint was committed, and has since been reclaimed or removed."""

    status = 3


class PeerLost(Error):
    """A rank died, or did not arrive in time. This is final for the job."""

    status = 4


class Unavailable(Error):
    """There are too few servers or aggregators or, when joining, there is no catalog."""

    status = 5


class NoSpace(Error):
    """The servers' disks are full."""

    status = 6


class Corrupt(Error):
    """The checkpoint is damaged beyond what redundancy can rebuild."""

    status = 7


class Conflict(Error):
    """The number is not above the newest, or another job committed first."""

    status = 8


class Denied(Error):
    """The key is wrong or missing."""

    status = 9


class NoMemory(Error, MemoryError):
    """A rank could not get memory for a list of pieces or a buffer. A smaller call may work."""

    status = 10


_BY_STATUS = {error.status: error for error in Error.__subclasses__()}


def of(status: int, message: str) -> Error:
    return _BY_STATUS[status](message)
