"""Times the front door in a small group and a large one, and Python's join against Rust's.

It needs the package `guildhall`, GUILDHALL_PROGRAM, and as its argument the example `door`,
built as the package is.
"""

import asyncio
import subprocess
import sys
import time
from statistics import median, quantiles

from guildhall import Client, Keys, Storage, Store, Tail, View
from server import server

ROUNDS, JOINS = 10, 30


class Memory(Store):
    state: bytes | None = None

    def read(self) -> bytes | None:
        return self.state

    def swap(self, old: bytes | None, new: bytes) -> bool:
        self.state = new
        return True


def door(*words: object) -> list[str]:
    return subprocess.check_output([sys.argv[1], *map(str, words)], text=True).splitlines()


async def join(link: str) -> float:
    start = time.perf_counter()
    client = Client(Keys.generate(), "")
    session = await client.join(link, Storage.custom(Memory()), View(tail=Tail.MESSAGES))
    took = time.perf_counter() - start
    await session.stop()
    return took * 1e3


async def main() -> None:
    with server() as running:
        for members, timeouts in (1, 1), (20_000, 16_384):
            *costs, link = door("costs", running.hint, members, timeouts)
            print(f"{members} members, {timeouts} timeouts", *costs, sep="\n  ", flush=True)
            rust: list[float] = []
            python: list[float] = []
            for _ in range(ROUNDS):
                rust += map(float, door("joins", link, JOINS))
                python += [await join(link) for _ in range(JOINS)]
            for name, times in ("Rust", rust), ("Python", python):
                middle, p90 = median(times), quantiles(times, n=10)[-1]
                print(f"  join from {name:14} median {middle:6.2f}ms  p90 {p90:6.2f}ms")


asyncio.run(main())
