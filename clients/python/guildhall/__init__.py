"""Joins, reads and writes Guildhall groups, and gives only what the Rust client has verified."""

import atexit
from collections.abc import AsyncIterator
from typing import Protocol, TypeVar

from guildhall._native import *  # noqa: F403
from guildhall._native import shut_down

atexit.register(shut_down)

_Item = TypeVar("_Item", covariant=True)


class _Feed(Protocol[_Item]):
    async def next(self) -> _Item | None: ...

    async def confirm(self) -> None: ...


async def each(feed: _Feed[_Item]) -> AsyncIterator[_Item]:
    """The items of a `Session` or of `Texts`. Each is confirmed when the next is asked for."""
    while (item := await feed.next()) is not None:
        yield item
        await feed.confirm()
