"""Connections for redis.asyncio that send nothing once you have given up on them. Copy this into your program.

asyncio keeps a closed socket open until it has sent its own buffer. A server cannot tell that from a client that still
waits, so it would run the rest of a long pipeline, over any later writes.
"""

from typing import Any


def dropping_unsent(connection_class: Any) -> Any:
    class Connection(connection_class):  # type: ignore[misc]
        async def disconnect(self, *arguments: Any, **options: Any) -> None:
            if self._writer:
                self._writer.transport.abort()
            await super().disconnect(*arguments, **options)

    return Connection
