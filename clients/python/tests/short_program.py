"""Joins by a link, has a forked worker try to, and ends while its outbox is using its store."""

import asyncio
import multiprocessing
import sys
import time

from guildhall import Client, GuildhallError, Keys, Storage, Store, Tail, View


class Slow(Store):
    state: bytes | None = None

    def read(self) -> bytes | None:
        time.sleep(0.005)
        return self.state

    def swap(self, old: bytes | None, new: bytes) -> bool:
        self.state = new
        return True


async def write() -> None:
    client = Client(Keys.generate(), "Gil")
    group = (await client.join(sys.argv[1], Storage.custom(Slow()), View(tail=Tail.OFF))).group()
    await group.outbox().add_text("last", group.id(), "last")


def work() -> None:
    try:
        asyncio.run(write())
    except GuildhallError.Failed as error:
        print("forked" if "forked" in str(error) else error)


Client(Keys.generate(), "parent")
worker = multiprocessing.get_context("fork").Process(target=work, daemon=True)
worker.start()
worker.join(120)
asyncio.run(write())
