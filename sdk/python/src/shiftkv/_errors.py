"""The exceptions of a call. An invalid argument raises ValueError or TypeError instead, before anything is sent."""


class ShiftKVError(Exception):
    """`code` is an error name of the HTTP API, `timeout`, `network-error` or `unexpected-response`."""

    def __init__(self, code: str, message: str) -> None:
        # Pickling, as task queues do with an exception, passes `args` to the constructor.
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class WriteError(ShiftKVError):
    """A write is not known to be saved. The subclass is its outcome."""

    def __init__(self, code: str, message: str, write_id: str) -> None:
        super().__init__(code, message)
        self.args = (code, message, write_id)
        self.write_id = write_id

    def __str__(self) -> str:
        return f"{super().__str__()} (write ID {self.write_id})"


class WriteFailedError(WriteError):
    """No attempt with `write_id` has taken effect, and none ever can."""


class ConflictError(WriteFailedError):
    """The write failed because `if_version` or `if_absent` was false."""


class WriteUnknownError(WriteError):
    """The write may be saved, now or later. Pass `write_id` to `Client.resolve`, or repeat the write with it."""
